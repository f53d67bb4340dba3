# A leader whose site port was blocked kept leading

**Found by.** A model checking clients' histories under network faults.

**How it showed.** A firewall on the leader dropped its site port for every host, and passed Raft. All sites stayed stale, although each
reached both followers.

**Cause.** A follower relays to that same port, and nothing moved the leadership.

**Fix.** A leader that has had no site link for 4 s asks each follower that has one to connect to its site port. If that fails, it transfers
the leadership to that follower, which has a link and so keeps it. In the same scenario fresh answers are missing for 11.1 s.

**Cost.** One election. A leader that still has a link to any site keeps leading, and a follower of release 0.3 cannot take over this way.

**Test.** `SitePortMonitorTest`. `operator/leader-without-site-port-is-late` in `checks/known-bugs` shows the delay that remains.
