# After a forced recovery, a returning replica served another state

**Found by** a model that checked a record of requests against the promises.

**Symptom.** Two replicas were forced to recover, one of them on an old disk. The third returned with its own disk, was ready, and served frozen counts at older versions.

**Cause.** The forced pair continued from the highest term that it knew, and so elected a leader in a term that the absent replica had entries of. Raft takes entries with one term and index for equal, so the leader appended to the other history.

**Fix.** A forced replica first raises its term to the wall clock's seconds. A fixed step would repeat itself in a second recovery from the same backup. The returning replica's committed entries now conflict with the leader's, so it applies no barrier, and serves nothing.

**What failed.** The first version raised the term at the command, and a tester found two blocks in it. A forced follower that was only cut off never rejoined, because its gate dropped the
leader's appends, and so the leader never learned the term; now Ratis refuses them, with its term. And in a group of two, the returning peer took the unused term for a sign of a third member;
now the term rises only once a majority answers, and only if that proves no fence by itself.

**Cost.** Terms have ten digits afterwards. The returning replica needs an empty disk, and does not say so.

**Test.** `RestartGateTest.forcedRecoveryRepeatsNoTermOfTheAbsentReplica`, and the two `forcedReplica*` tests.
