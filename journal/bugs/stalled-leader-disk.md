# A stalled disk at the leader stopped all replicas

**Found by.** A model testing replication under faults.

**How it showed.** With `fsync` blocked at the leader, every read got 503 for 60 s. Then the leader exited, and in 4 of 7 runs both
healthy followers did too.

**Cause.** Ratis commits nothing that the leader has not synced, but its heartbeats continue. The followers' watchdog compared their
applied index with the end of the leader's log.

**Fix.** A follower compares with the last command that the leader has applied, which the `Read` call of release 0.3 also returns. A leader
whose log completes no sync for 10 s is suspended as on a full disk (`LogSyncMonitor`). In the same scenario the answers resume after
14.2 s, with an election timeout of 1 s.

**Failed attempt.** The first tests held the log's write monitor, which Ratis takes only after a sync, so the first entry still committed.

**Cost.** A sync of more than 10 s causes an election. A follower that is behind makes one more call a second.

**Test.** `DiskFaultTest`, `LogSyncMonitorTest`.
