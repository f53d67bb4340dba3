# Joined lines were lost, reordered CSV columns misread, and valid lines rejected

**Found by** a model testing the content of logs.

| Input | Cause | Fix |
|---|---|---|
| Two lines without a line feed counted as one | Text after the last field is ignored, because vendors append fields | `JoinedLines` looks for a second request there, and the line is rejected |
| Concatenated CSV files with another column order had the wrong keys | Only an identical header was recognized | `TableHeader` accepts a line of mostly the same names, and `ship` carries it between batches |
| `--time-field` turned off `$duration_us` | Only the default time column got the duration | The record adds it to either |
| `s3` had no host, and rejected an unquoted `-` | One fixed pattern ended at a quoted user agent | `S3LineParser` reads the optional fields |
| `2027-01-08T10:00Z`, and a `log_format` that ends in `\n`, were rejected | Not provided for | Seconds are optional, and outer line breaks are removed |

Joined lines are rejected and not divided, because nothing shows where the first one's last value ends. A first version threw for a later header with padding, which the test that mutates lines
caught: one bad line would have refused a whole batch. Such a line is a row.

**Cost** (not timed). The rest of each access-log line is scanned once more, and `ship` scans every CSV line for the key column's name. Two joined lines of an unquoted `log_format`
without `$request` can still pass as one. A later header that shares at most half of its names is still a row.

**Test.** `AccessFieldsTest`, `LineContextTest.headerInTheFileReplacesTheOptionAcrossRestarts`.
