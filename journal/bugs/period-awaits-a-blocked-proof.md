# A period went on with a proof that a lost site blocked

**Found by** a model testing the fixes of labels and merges.

**Symptom.** One site reported a period and was lost, and another then returned or was merged. `awaited_sites` named the running site. After the merge, the period never became final, although the lost site was retired.

**Cause.** The new keys need the lost site's counts, so the proof over all sites stays at its old answer. That covered as many sites as the proof over the reachable ones, and won the tie.

**Fix.** A proof that is blocked by unreachable sites loses that tie. One that only waits for a round does not, because closing then would exclude a retired site that has reported.

**A gap in it,** found by a model reading the code: with two lost sites, or one and a merge, the blocked proof covered more active sites and needed no tie. `awaited_sites` named the running or merged site until the lost ones
were retired. A blocked proof now yields whenever it is not final, and the one over the reachable sites is not blocked.

**Cost.** The answer that is not final yet omits the lost sites that have reported.

**Tests.** `PeriodCloserTest.proofThatALostSiteBlocksYieldsToTheOneOverTheReachableSites`, `blockedProofYieldsAlthoughItCoversMoreSites`, `blockedProofThatIsFinalDoesNotYield`.
