# A site is late when it loses only the leader, or learns late of a failover

**Open.** No fix was built; the figures are from the expected-failure cases, once each.

- **Found by:** models reading the guarantees.
- **A site reaches only followers:** 5.7 s. The site waits for a follower's probe, then 2.5 s for the leader, and then opens a relay. After a tick of 1.5 s, 500 ms remain
  for the detection, two handshakes and a commit. So 2 s needs a standing relay and an acknowledgement of every report.
- **UDP is blocked, the idle links were dropped, and the leader is paused:** 29.5 s. The paused leader's kernel acknowledges the reports, and no follower can reach the site.
  Only a heartbeat over TLS or more probes can show that. One every 4 s would cost 32 bytes a second, by calculation, and an idle site may receive only two messages in 6 s.
- **Tests:** `operator/site-that-reaches-only-followers-is-late` and `operator/failover-after-idle-links-died-is-late` in `checks/known-bugs`.
