# A query omitted wrongly dated records, and was `live`

Found by a model testing 0.5.0. A site started with a clock 45 s ahead, and saved 1,000 records. After the correction, a query of their true time had none of them, and no flag.

**Cause.** The log knew that those positions were mistimed, but only backfills read that. A scan trusted every block's times.

**Fix.** `MistimedRecords` keeps, for each correction, the positions, a range that has both their given and their true times, and the largest error. A block within that error of a query's bound is doubtful.
Outside the interval it is a gap. Inside it is counted by its times, and an empty gap flags the answer. The records cannot be dated again: a block does not say which of them had a time of their own.

**Wrong guesses.** The first version left out every block of a range that a bound divided. A model testing it found that a clock 4 s ahead then emptied all queries of that process's records, and that one correction
of 0.5.0, which logs no start of the range, emptied every earlier interval. It also took position 1 as the start of an earlier process's unchecked records. The log now marks where those begin.

**Cost.** Two record types in the site's format 5. The records of a process that ended before any leader had checked its clock have an unknown error, as have those before a correction of 0.5.0. A query with a
bound among them is `degraded` even if the clock was right.

**Tests.** `RetainedRecordsTest.queryThatDividesMistimedRecordsHasTheirPositionsAsAGap`, `smallClockErrorFlagsOnlyAQueryWithABoundNearARecordAndDropsNone` and `recordsOfAProcessWhoseClockWasNeverCheckedAreCountedAndFlagged`. The simulator's `QueryChecker` skipped mistimed events, and now requires a gap at a site if one has crossed a bound.
