# The purge of the Raft log could delete its new segment

**Found by** `UpgradeMistakesIT`, once in CI: the replica that rejoined with an empty directory exited, and the message named no cause.

**Symptom.** Ratis logged "Failed to create file log_inprogress_414" and closed its server. No release has the bug.

**Cause.** After each snapshot, `LogRetention` listed the segments with Ratis's `LogSegmentPath.getLogSegmentPaths`. That is meant for a
start, and deletes an open segment of size zero. A new segment has that size until the log's thread writes its header. The two coincide
after a snapshot's installation, which both triggers the purge and makes the next append start a segment. From the source, a deletion
just after Ratis's check would have left the replica acknowledging entries into an unlinked file.

**Search.** Reading every path that closes the server gave several wrong guesses: a snapshot that does not decode, a second transfer
during a load, and the directory that 0.4 leaves. Two loops on overloaded cores then showed the same exception:

| Loop | Exits |
|---|---|
| The test, with 12 more rejoins of the emptied replica in each run | 1 in about 50 rejoins |
| Three replicas in one process, with a snapshot every few entries, frequent purges and one replica emptied in each round | 8 in about 350 rounds |

**Fix.** `LogRetention` lists the closed segments itself. The exit message now tells a removal from a failure, a snapshot that cannot be
loaded is reported with its cause, and the fault tests print the end of the log of a node that exits.

After the fix, the second loop had no exit in 1,865 rounds. It showed two rarer races, in which a transfer failed and was repeated:

- The deletion of abandoned transfers can collide with a running one. A load's deletion would have closed the server, and now may fail.
- Ratis writes `raft-meta.conf` through one temporary file, both for a snapshot's chunk and when it applies a membership. From the source,
  the replica exits if the second write loses, and then needs a restart. That was not seen, and has no guard.

**Cost.** None.

**Test.** `LogRetentionTest`, which purges while an empty open segment exists.
