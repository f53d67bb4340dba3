# A period waited for a site that had reported it

**Found by** a model testing the protocol.

**Symptom.** s2 was down at the end of the grace. s3 reported the hour and was retired, and s2 returned. The period kept
`"awaited_sites": ["s2"]`, and would have been abandoned after a day, with all later periods waiting behind it.

**Cause.** Of the proofs over all sites and over the reachable ones, `ClosingPeriod` took the one with more reported sites. The old proof
over s1 and s3 tied with the new one over s1 and s2, and won the tie.

**Fix.** From feature level 4, the proof with more active sites wins. The number of all sites only breaks a tie.

**Cost.** If the proof over the reachable sites comes first, the final answer excludes a retired site that a later proof could have included.

**Test.** `PeriodCloserTest.proofOverEveryActiveSiteIsFinalAlthoughAnotherCoversAsManySites`.
