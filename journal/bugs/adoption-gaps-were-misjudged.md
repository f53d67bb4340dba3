# Late adoptions were flagged falsely, or not at all

- **Found by:** models testing the flag for late adoptions.
- **Symptoms:** a ranking that was created while the leader's clock was 30 s behind was `degraded` for its first window. A ranking over all time
  omitted a partitioned site's 1,000 events as `live`. By reading, so did any ranking if the partition was under 15 s and the session survived it.
- **Causes:** the site compared its batch times with the leader's wall clock. It allowed 15 s during a session, although the creation waits only for
  reachable sites. And a ranking over all time had no way to hold the flag.
- **Fix:** a catalog update states when it was sent, on the leader's monotonic clock. One that arrives within 2 s and its transfer time has no gap, whatever the
  wall clocks show. A later one is judged like a new session. A gap in a ranking over all time is permanent damage.
- **Rejected:** adding the measured clock offset to the tolerance. A delayed schedule looks like a slow leader, so that would hide real gaps.
- **Cost:** a ranking over all time that was created while a running site was cut off, or during a leader failure, stays `degraded` until it is deleted and created again.
- **Not fixed, by reading:** a late site still compares wall clocks, so a leader that is ahead hides a gap of that length. A merge does not carry the mark of a ranking over all time.
- **Tests:** `NewRankingTest`, `AdoptionGapsTest`.
