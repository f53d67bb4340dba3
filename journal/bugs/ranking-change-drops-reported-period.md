# A change of k discarded the reports of a waiting period

**Found by** a model testing the operator's tools. Others had read it from the code, and I had judged it only a delay, because the site is awaited again.

**Symptom.** A site reported a waiting period, lost its disk and was retired. After a change of k, the final answer excluded it, and lacked the first rank.

**Cause.** Every change of a calendar ranking gave its closing entry a new id, which drops the entry's certificates.

**Fix.** From feature level 4 a due period keeps its id, and takes the new settings in place, as the ranking itself does.

**Cost.** None. A larger k can need keys that the lost site never sent; the answer then excludes that site, as before.

**Test.** `PeriodClockTest.changeOfKKeepsALostSitesCertificateOfADuePeriod`.
