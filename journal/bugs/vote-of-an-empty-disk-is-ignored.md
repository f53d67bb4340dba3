# No leader is elected with the vote of an emptied replica

**Found by** a model that tested 0.5.0 with real processes.

**Symptom.** A replica started on an empty disk and passed the restart gate. The leader failed before that replica had an entry or a snapshot. The intact
follower was never elected, and both answered 503 until the old leader returned. `replicas force-recovery` on an empty disk reported success, with the same result.

**Cause.** Ratis 3.3.1 ignores the vote of an empty log for a candidate that has committed entries. It is its own guard against a lost disk, and knows nothing of the fence.

**Fix.** `EmptyLogVoter` omits the last entry from such a vote, which Ratis then counts. It does so only if the fence came from recovered peers that meet every majority,
from the volatile record, or from an operator.

**What lost.** Counting every fenced vote is right within the gate's assumption, that fewer than a majority of the disks are lost. But Ratis's guard also holds beyond it:
two emptied replicas that hear each other and a survivor would elect the survivor, which can lack a write that only they had. So that case still has no leader.

**Tests.** `RestartGateTest.emptyDiskElectsASuccessorBeforeItsFirstEntry` and `forcedEmptyDiskElectsTheOnlyOtherReplica` time out without the fix.
`survivorOfTwoLostDisksDoesNotServeItsIncompleteLog` covers the case that must not elect.
