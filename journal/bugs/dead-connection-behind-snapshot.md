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
