# A site deleted and expired by times that it had not checked

Found by a model testing 0.5.0, in three cases. A start with a clock an hour ahead deleted all retained records. Without a coordinator, a site's own `hour` ranking kept the previous
period for up to an hour. After a restart without a coordinator, its own window was longer by the downtime. Both rankings were `live`.

**Cause.** Each caller made its own time. Retention read the event clock before any comparison with the leader's. `WindowExpiry` added the elapsed time to a window's start, which
for a calendar window is not the time of the last tick. `LocalRanking` judged only the age of its cut.

**Fix.** `SiteTime` is the only reading of the clock other than a batch's. Records and windows follow its lower bound, and a site's own window is `live` only if the clock is confirmed and
the start is within the margin.

The opposite mistake was found by reading. A segment that a slow clock had dated back expired at the correction, and took all earlier segments with it. It now expires by the
bound on its true time.

**Options that lost.** Deleting nothing without a checked time keeps records for ever at a site whose clock stays wrong, and lets windows fill the disk after a restart in a long outage. So records also
expire once the event time has been steady for a retention, and both continue from the log's last checked time. Windows cannot use the first rule: a start that a fast clock has set never moves back.

**Cost.** A site that starts without a leader keeps its earlier records longer by its downtime, and by at most a retention. No fix is possible: its state equals that of a short restart with a fast clock. Its own windows are `degraded` until it has reached one, even if its clock is right.

**Tests.** `EventClockTest.oneWrongClockExpiresNothingEarlyAndEverythingInTheEnd`, `RetainedRecordsTest.uncheckedClockDeletesOnlyWhatIsOldByTheMonotonicClock`, `WindowExpiryTest` and
`LocalRankingTest.windowIsDegradedAfterARestartWithoutACoordinator`. The simulator expires records by `SiteTime`, but does not run `WindowExpiry`.
