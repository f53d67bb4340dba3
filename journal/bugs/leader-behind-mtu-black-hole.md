# A leader whose large packets were dropped kept leading

**Found by.** A model checking clients' histories under network faults.

**How it showed.** Packets over 1,400 bytes from the leader to its followers were dropped. No replica gave a fresh answer for 62.7 s,
until the leader's watchdog ended it.

**Cause.** Ratis sends heartbeats on their own connection. They are small and passed, so no follower started an election.

**Fix.** A leader steps down if it commits nothing for 10 s while a majority answers its heartbeats and lacks its entries. It then starts no
election for 10 s, since its log is the longest. In the same scenario fresh answers are missing for 9.7 s.

**Cost.** That is longer than after a crash, because a shorter stall also occurs on a busy host. An entry that takes over 10 s to reach any
follower causes an election. So that such an entry can still commit, that replica's timeout is 45 s for the next 10 minutes.

**Test.** `PartialLinkFaultTest.leaderWhoseEntriesReachNoFollowerIsReplaced` and `CommitStallMonitorTest`. `operator/leader-that-loses-large-packets-is-late` in
`checks/known-bugs` shows the delay that remains.
