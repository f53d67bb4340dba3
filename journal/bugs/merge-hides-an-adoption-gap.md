# A merge hid the gap of a site that had never adopted a ranking

**Found by** a model testing 0.5.0.

**Symptom.** A site was cut off, a ranking was created, and the site was merged. The ranking was `live` without the site's 1,000 later events, and without `gap_first`.

**Cause.** A gap was shown only below the site's `first`, which is 1 in an empty certificate. Only a backfill had a gap above the watermark.

**Fix.** If the merged directory lacks the ranking, its positions after the site's certified watermark at the creation are a gap, until the window has passed the merge.
After a rebuild a window has no such watermark, so the gap starts at 1 if the site ended after the creation.

**Cost.** Events that the site saved before the creation and never reported are flagged too, because the merge does not carry their times.

**Test.** `AdoptionGapTest.siteThatIsMergedBeforeItsAdoptionHasAGap`.
