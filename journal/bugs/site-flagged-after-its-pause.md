# A site stayed flagged for up to 4.5 s after a pause

- **Found by:** the promise check, before release 0.2. The cause was not investigated then.
- **Cause:** a schedule that the site read after its pause set its copy of the leader's clock back by that pause. Its reports looked old until the next schedule.
  This is inferred: the original run has no trace, but a planted bug of that kind gives the symptom.
- **Fix:** already in place. A schedule may rewind that copy only by `maxRewindMs`.
- **Measured:** in 10 pauses of 3 to 4.5 s on real processes, at load averages of 56 to 74, the last flag came at most 0.23 s after the resumption.
  In 240 simulated pauses of 1 to 14 s, with and without UDP, it came within 1.5 s.
- **Not fixed:** a site that gets no CPU time cannot be told from one that is cut off, so it is flagged [under overload](late-answers-under-cpu-overload.md).
- **Test:** `StaleFlagTest.siteIsFreshAndReachableWithinTwoSecondsOfItsPause`. It fails without the limit on the rewind.
