# A site gave up a working relay 10 s after one late report

- **Found by:** the simulator, in seed 6246 of 12,000.
- **Symptom:** a site that reached only the followers reported through a relay for 10 s, stopped, and was `stale` although the relay worked.
- **Cause:** the leader had marked the site unreachable just as the relayed session began, so each follower sent it a `Probe`. That starts the
  timeout for a [paused relay](paused-relay.md), which only a frame from the leader ends. A leader sends none while the rankings are stable.
- **Fix:** when that timeout starts, the site sends a `ConfirmationRequest`, as a mirrored site can at any time. The `Confirmation` ends the
  timeout. A paused relay, or a deposed leader, gives no reply.
- **Rejected:** a leader that answers each `Probe`. A site answers one with probes of all its links, so the two would never stop.
- **Cost:** one message each way and one update in the log, each time that a relay is suspected. No format changes.
- **Test:** `LeaderSearchTest.relayToAnIdleLeaderIsKeptAfterFollowersProbes`.
