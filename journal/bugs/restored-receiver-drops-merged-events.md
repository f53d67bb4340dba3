# The manual told operators to delete the only other copy of merged events

**Found by** a model that listed the known ways to lose data.

**Symptom.** A directory was merged and then deleted, as the manual said. The receiver was restored from an earlier backup, and the 50 merged
events were gone for good. After a reset of the receiver the answer was `live` without them.

**Cause.** The merge moves the counts to one disk, which the receiver's older backups lack.

**Fix.** The manual and the command's help say to keep the directory. The [registered merge](merge-is-not-registered.md) makes every such
loss `degraded`, and the directory can be merged again, into another site if the receiver is given up.

**What no design fixes.** If the directory is deleted and the receiver's disk is lost too, both copies are gone. I considered falling back to the
merged site's last certificate, and did not build it: it has bounds for a few keys and lacks the unreported events, and it blocks near-ties, which is the
reason to merge. Its entries and dormant offsets would also count against the coordinator's limits for ever. Mirrors of the receiver prevent the loss.

**Tests.** The scenarios `merge-lost-without-default` and `merge-registration`. A test of the known issues shows the loss of both copies.
