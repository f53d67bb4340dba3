# Replacing the replicas lost the history

**Found by.** A model testing upgrades and replica membership.

**How it showed.** After one `replicas set` to new hosts, stored answers gave 404 and final answers were no longer final.
`/readyz` did not wait for the copy either, so a rolling restart onto empty disks could lose it too.
With 21 rankings of 698 hours, such a restart left 363 of 14,658 files, and all of them with the fix.

**Cause.** History is outside the Raft log. A replica was removed as soon as its successors had the log, and they copy from
members only.

**Fix.** Each replica reports the peers whose files it has merged. A running replica is removed only when the remaining ones name
it. `/readyz` is 503 after a start until every ranking has been merged from enough peers for a majority.

**Attempts and limits.** Readiness that needs every peer would turn one unreadable file into an outage of all restarted replicas,
and readiness that follows each later gap would flap at every election. Comparing digests on the leader would work with release
0.3, but never ends if one side has an additional sample. A sample that only a leaving replica stores between the last report and
its removal is not copied.
A first version took one missed probe for a replica that is down, which leaves without a copy; that takes 2 s of silence.

**Cost.** `/readyz` and `replicas set` take as long as the copy. Beyond 20 s the command ends with 504 and must be repeated.

**Test.** `HistoryCopyTest.replicaLeavesOnlyAfterItsHistoryIsCopied` and `emptyDiskIsReadyOnlyWithTheHistoryOfAPeer`.
No test misses a single probe during a change.
