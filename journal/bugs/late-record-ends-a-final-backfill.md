# One late record removed the whole backfill from a final answer

Found by a model testing 0.5.0. A calendar ranking was created while records were retained, and one record of an earlier period arrived during its backfill. The live ranking
had 200,000 events, and the final answer none, with `gap_first` 1. Another case showed `COUNTED` 900 for records that were a day older than a window with `--backfill`.

**Cause.** A new ranking's window start is 0 until a cut sets it, and two places took that 0 for a start. `BatchEncoder` closed a pane before the first period, and a ranking
with a closed pane takes no backfill. `Backfills` inferred the start from the backfill's own bound, which any explicit backfill makes positive.

**Fix.** No pane before the closing period closes, and none at all while the ranking is being filled. The second rule also covers a backfill that outlasts the grace: the period
is not reported until it ends, so the late events are counted. A backfill of any other window waits for that window's start.

**Cost.** An explicit backfill starts one tick later.

**Wrong guess.** The first plan gave the closing entry its start at adoption. That loses events: after a creation under a fast clock the leader moves the closing period back, and
the sites must still have the earlier panes.

**Tests.** `BackfillTest.lateRecordDoesNotEndTheBackfillOfAPeriod`, `recordOfAnEarlierPeriodDoesNotKeepAFailedBackfillFromResuming` and `explicitBackfillWaitsForTheWindowStartAndCountsNoOlderRecord`.
