# The first row after `copytruncate` could become the CSV header

**Found by** a model testing the shipper with logrotate. The rule came with the fix in [context-lost-at-rotation.md](context-lost-at-rotation.md).

**Symptom.** A writer that flushes blocks left the rest of a row at the start of the new generation. That became the header, and every row of all later generations was rejected: 0 of 3,000 counted.
A first row with one value that equals a column's name did the same.

**Cause.** A first line was a row only if it had the header's number of values, and none of its names.

**Fix.** The burden is reversed. The line is a header if it names the key's column, passes as a later header, or has only identifiers and is either wider than the old header, or as wide and shares a name.

**Cost.** A new, narrower header without the key's column and with few of the old names is taken for a row. Its file's rows are then rejected for their width.

**Test.** `LineContextTest.unusualFirstRowKeepsTheInheritedHeader`.
