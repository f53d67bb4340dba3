# A merge hid the gap of a site that had never adopted a ranking

**Found by** a model testing 0.5.0.

**Symptom.** A site was cut off, a ranking was created, and the site was merged. The ranking was `live` without the site's 1,000 later events, and without `gap_first`.

**Cause.** A gap was shown only below the site's `first`, which is 1 in an empty certificate. Only a backfill had a gap above the watermark.

**Fix.** A merge carries the time of the log's latest event. If that can follow the creation and the directory lacks the ranking, the positions after the site's
certified watermark at the creation are a gap, until the window has passed that event. After a rebuild a window has no such watermark, so the gap starts at 1.

**A wrong first fix** had no such time, and flagged every unreported event. A second model then showed that the merge of any crashed site made all later rankings incomplete for good.

**Test.** `AdoptionGapTest.siteThatIsMergedBeforeItsAdoptionHasAGap`.
