# A final answer omitted a merged site, or gave it too high a watermark

**Found by** models testing the operator's tools.

**Symptoms.** The manual's order, `sites retire` and then `merge`, closed a waiting period without the site's 50 events. So did a retirement right
after a successful merge. In a final answer that had the merge, the site's watermark was 70 although only its first 20 events were on time.

**Cause.** A retirement ends the wait, and `merge` returned before the receiver's report. The merge sent the log's last position for every period.

**Fix.** `merge` succeeds only when the leader has the merge in every ranking that got it, and that entry retires the site. The manual merges
first. A period also waits while the receiver's certificate has the merge and the last proof does not. The [registered merge](merge-is-not-registered.md)
has the watermark at which each period closed, so the site's files did not change.

**Wrong turn.** I first meant to retire the site with the first ranking that lists it. The closing period's report can come later, and would have been missed.

**Cost.** `merge` takes a report longer. A merge into a site of release 0.3 recorded no such watermarks, so its waiting periods keep the log's last position.

**Tests.** `MergeIT.waitingPeriodGetsTheMergedEventsUpToTheFirstLateOne`, `MergedSitePeriodTest`, and the scenario `merge-registration`.
