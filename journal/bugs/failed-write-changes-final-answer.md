# A failed write of the history changed a final answer

**Found by** a model testing the cluster under faults.

**Symptom.** While the history's volume was full, `final: true` had a new version in each read. If a retired site returned meanwhile, the leader stored other keys than its followers, for good.

**Cause.** The period is proved again with each report until the leader has stored it. A retry of the write took the latest proof, and so did a read that found no stored answer.

**Fix.** A replica keeps the first final answer for its retries. It serves a final answer only from its files, and 503 until then. The write is queued before any read sees that state.

**Cost.** That period gives 503 while the replica cannot write.

**Tests.** `PeriodCloserTest.sitesKeepThePeriodUntilItsFinalAnswerIsDurable`, `HistoryApiTest.finalAnswerIsServedOnlyOnceItIsStored`.
