# The first row after `copytruncate` could become the CSV header

**Found by** a model testing the shipper with logrotate. The rule came with the fix in [context-lost-at-rotation.md](context-lost-at-rotation.md).

**Symptom.** A writer that flushes blocks left the rest of a row at the start of the new generation. That became the header, and every row of all later generations was rejected: 0 of 3,000 counted.
A first row with one value that equals a column's name did the same.

**Cause.** A first line was a row only if it had the header's number of values, and none of its names.

**Fix.** A first line of another width is a row if the next line has the header's width. One of the same width is a row if it has no column's name, or has one beside a value that starts with a digit or a slash.

**A failed first version** took a line for a header only if all its values were identifiers. A model testing it changed a header to one with `User Agent`, and the rows were read by the old columns.

**A lone rest**, or one before an incomplete row, was still taken for a header, and stopped `ship --key-field` (found by a model testing the shipper). A follower now waits for the second line. In a finished file,
a lone line of another width does not replace a header that has the key's column.

**Cost.** A changed header without the key's column stops the follower at its first row, and no longer at once. If the old header lacks that column too, a finished file of only the rest of a row still replaces it.

**Still open.** A changed header of the same width without the key's column is a row if it has no known name, or one beside a name such as `2xx` (`checks/known-bugs/clients/csv-header-is-read-as-row`).
`2xx,bytes` is a valid row too, like `200ms,origin`, so a narrower pattern would only move the error, and a stop would end logs that are read rightly now.

**Tests.** `LineContextTest`: `unusualFirstRowKeepsTheInheritedHeader`, `changedHeaderWithoutTheKeysColumnIsNoRow`, `loneRestOfARowWaitsForTheNextLine` and the two after it.
