# A query omitted wrongly dated records, and was `live`

Found by a model testing 0.5.0. A site started with a clock 45 s ahead, and saved 1,000 records. After the correction, a query of their true time had none of them, and no flag.

**Cause.** The log knew that those positions were mistimed, but only backfills read that. A scan trusted every block's times.

**Fix.** `MistimedRecords` keeps, for each correction, the positions and a range that has both their given and their true times. A query with a bound inside that range has their blocks as a gap.
One that contains the whole range counts them, and one outside it ignores them. The records cannot be dated again: a block does not say which of them had a time of their own.

**Wrong guess.** The first version took position 1 as the start of an earlier process's unchecked records, and narrowed that by each block's latest time. An existing test showed that this
left out the last checked block. The log now marks where unchecked times begin.

**Cost.** Two record types in the site's format 5. A block is left out whole, which can include a second of later records. The records of a process that ended before any leader had checked its clock
count as mistimed, as they do in windows, so a query with a bound among them is `degraded` even if that clock was right.

**Tests.** `RetainedRecordsTest.queryThatDividesMistimedRecordsHasTheirPositionsAsAGap`. The simulator's `QueryChecker` skipped mistimed events, and now requires a gap for each that has crossed a bound.
