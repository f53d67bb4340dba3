# After a coordinator outage, no time to live ended for an hour

Found by a model testing 0.5.0. After an outage of 70 s, a ranking with `ttl=90s` still served its client addresses 90 s after its end.

**Cause.** The log cannot tell an outage from a step of all clocks, so any jump of over a minute suspended every expiry for an hour.

**Fix.** Only the jump itself is in doubt. For an hour, the part of it beyond a minute adds nothing to the age of rankings that precede it, and later rankings are not affected. The ranking above was gone 16 s after its end.

**Missed at first.** A model testing the fix found that a ranking created in the 5 s before the time was known again counted as an earlier one.

**Still open.** An earlier ranking outlives its time by the outage less a minute, up to an hour. The monotonic clock of a site that ran through the outage could vouch for it, but no report carries that.

**Cost.** 8 bytes in the snapshot.

**Test.** `ClusterClockTest.jumpDelaysOnlyTheExpiryOfEarlierRankingsAndByNoMoreThanItsLength`, whose long outage also shows the open part.
