# A leader kept its dead connections to a follower that was behind its snapshot

**Found by.** A model testing the operator's procedures.

**How it showed.** The Raft connections to a follower were dropped silently, and the leader took a snapshot within 3 s. The follower
still answered 503 after 133 s.

**Cause.** To protect slow transfers, the leader kept a silent connection to any follower behind its latest snapshot. A follower on a
dead connection gets there and cannot leave.

**Fix.** Only the connection on which a transfer is in progress may be silent, and only for 60 s after the transfer's start or a chunk's
reply. A silent heartbeat connection is always renewed. In the same scenario the follower serves again after 4 s.

**Cost.** A transfer below 2 MiB a minute is aborted.

**Test.** `DroppedConnectionTest` and `SnapshotFlowControlTest`. The earlier test of the exception had no transfer, and so expected this bug.

## A connection that is dropped during the transfer

**Found by** a model reading the fix above.

**How it showed.** A firewall silently dropped the connection after 1 MB of a 2.6 MB snapshot, at 2 Mbit/s. A restarted follower exited after 61 s, and one that had been cut off served after 73 s.
Without the fault it took 8 s.

**Cause.** The leader's 60 s were also the timeout of the follower's `ProgressWatchdog`.

**Fix.** `received_append_bytes` counts chunks too. The leader renews a silent connection during a transfer once that count has not grown for 30 s. Ratis has cancelled the transfer
after 24 s, so nothing is lost. The repeated chunks [suspend the watchdog](repeated-appends-end-follower.md). The follower served after 43, 53 and 60 s.

**Cost.** None measured. A follower of 0.3 reports no count, so its leader still waits 60 s.

**Test.** `DroppedConnectionTest.leaderRenewsAConnectionOnWhichNothingOfASnapshotArrives` and `AppendActivityTest.slowSnapshotIsActivityUntilItStops`.
