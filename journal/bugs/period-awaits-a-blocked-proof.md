# A period went on with a proof that a lost site blocked

**Found by** a model testing the fixes of labels and merges.

**Symptom.** One site reported a period and was lost, and another then returned or was merged. `awaited_sites` named the running site. After the merge, the period never became final, although the lost site was retired.

**Cause.** The new keys need the lost site's counts, so the proof over all sites stays at its old answer. That covered as many sites as the proof over the reachable ones, and won the tie.

**Fix.** A proof that is blocked by unreachable sites loses that tie. One that only waits for a round does not, because closing then would exclude a retired site that has reported.

**Cost.** None.

**Test.** `PeriodCloserTest.proofThatALostSiteBlocksYieldsToTheOneOverTheReachableSites`.
