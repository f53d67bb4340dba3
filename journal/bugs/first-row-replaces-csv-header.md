# The first row after `copytruncate` could become the CSV header

**Found by** a model testing the shipper with logrotate. The rule came with the fix in [context-lost-at-rotation.md](context-lost-at-rotation.md).

**Symptom.** A writer that flushes blocks left the rest of a row at the start of the new generation. That became the header, and every row of all later generations was rejected: 0 of 3,000 counted.
A first row with one value that equals a column's name did the same.

**Cause.** A first line was a row only if it had the header's number of values, and none of its names.

**Fix.** A first line of another width is a row if the next line has the header's width. One of the same width is a row if it has no column's name, or has one beside a value that starts with a digit or a slash.

**A failed first version** took a line for a header only if all its values were identifiers. A model testing it changed a header to one with `User Agent`, and the rows were read by the old columns.

**Cost.** The rest of a row that is alone in the file when `ship` reads it is still taken for a header. A writer that flushes blocks writes more rows with it.

**Tests.** `LineContextTest.unusualFirstRowKeepsTheInheritedHeader` and `changedHeaderWithoutTheKeysColumnIsNoRow`.
