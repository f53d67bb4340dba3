# A failed write of the history changed a final answer

**Found by** a model testing the cluster under faults.

**Symptom.** While the history's volume was full, `final: true` had a new version in each read. If a retired site returned meanwhile, the leader stored other keys than its followers, for good.

**Cause.** The period is proved again with each report until the leader has stored it. A retry of the write took the latest proof, and so did a read that found no stored answer.

**Fix.** A replica keeps the first final answer for its retries. It serves a final answer only from its files, and 503 until then. The write is queued before any read sees that state.

**A gap in it,** found by a model testing the fix: with every history volume full, a follower restarted from a snapshot with a later proof, and stored that before any peer had one to copy.
Now only the leader writes late, and after copying its peers' files. A follower that has not stored the first proof copies the leader's answer when the period ends.

**What remains,** by reading: two late writes can differ if a leader that has started from such a snapshot cannot reach the only replica that has stored the answer, or the other way round. Closing that needs the answer in the replicated state.

**Cost.** That period gives 503 while the replica cannot write.

**Tests.** `PeriodCloserTest.sitesKeepThePeriodUntilItsFinalAnswerIsDurable`, `followerWithoutTheFirstFinalAnswerOnDiskCopiesTheLeaders`, `HistoryApiTest.finalAnswerIsServedOnlyOnceItIsStored`.
