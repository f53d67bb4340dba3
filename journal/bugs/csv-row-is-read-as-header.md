# A CSV row of column names is read as a header

**Found by** a model testing the [recognition of later headers](joined-lines-and-reordered-columns.md), which causes it.

**Symptom.** Under the header `path,referer`, the row `referer,path` exchanges the columns of all later rows.

**Why it stays.** Two concatenated files with reordered columns have exactly these bytes, so one reading must be wrong for one of the two inputs. Rejecting the line does not help,
because the later rows still need one order. Concatenation is common, and the row needs a key that is a column's name, which no path is. The rule was narrowed instead:
a later header needs the key's column, and either all names or only identifiers.

**Test.** `checks/known-bugs/clients/csv-row-is-read-as-header`, expected to fail.
