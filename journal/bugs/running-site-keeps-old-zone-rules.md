# A running site kept the old rules of a time zone

**Found by** a model testing the automatic update of zone rules.

**How it showed.** After an update that moves midnight, a `live` answer ranked yesterday's events, or the site stayed stale, until its next session.

**Cause.** `RankingReporter` kept the catalog entry of the session's start, while the store had the new rules.

**Fix.** A catalog update replaces that entry. There is no cost.

**Test.** `PeriodClockTest.runningSiteMovesItsWindowByUpdatedZoneRules`.
