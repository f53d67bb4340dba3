# Stale sites in a later period blocked a calendar ranking

- **Found by:** the simulator, in seeds 3781, 4008 and 5472.
- **Symptom:** after wrong clocks, a calendar ranking stayed `blocked` with `resolving`, in seed 5472 even after the events had stopped. Its last answer was exact, and flagged.
- **Cause:** at the start of a period, the planner leaves out the few sites whose first report of it is still on the way. It took the latest window start of any site as the
  present period. If a wrong clock had moved a stale site's window ahead, and stale sites were the majority, it left out every site with the right time, and planned no round for their counts.
  Nothing would have ended that before the true time reached that window, or the majority changed.
- **Fix:** sites are left out only if a site that is not stale has reported the later period.
- **Rejected:** taking the latest start among the sites that are not stale. It would also help a period's start beside a site that is ahead, but changes more runs, just before a release.
- **Test:** `PeriodStartTest.hourlyRankingIsProvedWhileWrongClocksKeepMostSitesInLaterHour`.
