# The check of idle connections aborted a slow snapshot

**Found by** a model testing the fix in [idle-raft-connections.md](idle-raft-connections.md). A regression: 0.3.0 caught up.

**How it showed.** Behind a proxy of 250 KB/s, the leader restarted a snapshot's transfer every 4 s, until the follower's watchdog ended it.

**Cause.** The check's call waits behind the snapshot on the same channel. The guard against a reset asked whether the follower had replied
within 2 s, and a follower replies only after a whole chunk.

**Fix.** A leader does not renew a silent connection to a follower whose log ends before its snapshot. 4 MB then arrived in 18 s.

**Other attempts.** None. Leaving out the check on every leader would also have worked, but would keep more dead connections.

**Cost.** A dropped connection to such a follower is left to Ratis's timeouts and the follower's watchdog, as in 0.3.0.

**Test.** `DroppedConnectionTest.leaderKeepsASilentConnectionToAFollowerThatIsBehindItsSnapshot`.
