# One dropped Raft connection ended a follower

**Found by** a model testing the replicas for regressions.

**How it showed.** A firewall silently dropped the connection that carries the leader's entries to a follower, under 500 new keys a second. The heartbeats have their own
connection, which worked. The follower answered 503, and `ProgressWatchdog` ended it after 60 s.

**Cause.** `PeerMonitor` found the connection silent, but renewed none while the follower answered any append, and a heartbeat is one. Before the
[fix for slow links](slow-replica-links-cause-elections.md), the full stream stopped the heartbeats after about 20 s, which allowed the renewal by accident. `AppendBuffer` keeps them going for another 4 MiB.

**Fix.** A probe's report has `received_append_bytes`, which grows while a large append arrives. The leader also renews a silent connection if for 10 s it answered no call, and neither that count nor the
follower's last entry changed (`AppendActivity`).

**Rejected.** Renewing every silent connection, or judging by the follower's log alone. A call can wait behind an append, and one of 8 MiB takes over a minute at 1 Mbit/s, so each renewal would start it again.

**Cost.** One more field in the report. An append of which nothing arrives for 10 s starts again. A follower of 0.3.0 reports no count, so its connection is renewed only once the heartbeats stop.

**Test.** `DroppedConnectionTest.leaderRenewsADroppedAppendConnectionWhileItsHeartbeatsAreAnswered`, and `AppendActivityTest` for the slow connection that must be kept.
