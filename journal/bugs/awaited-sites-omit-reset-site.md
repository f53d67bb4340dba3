# `awaited_sites` omitted a site that was reset in a rebuild

- **Found by:** a model testing the fix that keeps a site with unknown labels in regional rankings, which caused it.
- **Symptom:** an open regional period did not name the site until its grace had ended, and then waited for it.
- **Cause:** `PeriodHistory.listActiveSites` had its own test for unknown labels, which ended with the rebuild.
- **Fix:** a site without a log is also awaited if the ranking lists it. The cost is one pass over the answer's sites.
- **Test:** `PeriodCloserTest.openRegionalPeriodAwaitsAListedSiteThatWasResetInARebuild`.
