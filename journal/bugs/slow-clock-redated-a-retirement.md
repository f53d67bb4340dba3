# A slow clock moved an earlier retirement back, and a backfill hid the site

**Found by** the simulator, in seed 3925: a rebuilt cluster whose leader's clock was 43 s behind.

**Symptom.** A ranking with a backfill lacked a merged site's events since `counted_from`, and that site had no `gap_first`. Queries use the same date for `excluded_sites`.

**Cause.** Each change of any site set every end to the minimum of its date and the entry's time. The sites' offsets had dated the merge correctly. A later reset cleared
the offset of one of the two reachable sites, so the leader's clock counted, and the merge moved 23 s back.

**Fix.** An end is dated once. Lowering it only while the cluster's time is known did not help, because one offset of 0 in two makes that time known. The price is that
a date that was ahead is no longer corrected by a later change, so its flags last longer.

**Not fixed.** The first date is too early if the leader's clock is behind and at most half of the reachable sites show that.

**Tests.** `AdoptionGapTest.slowClockAtALaterRetirementDoesNotHideAnEarlierOne`, and `knownBugRetirementUnderASlowClockIsNotStated` for the rest.
