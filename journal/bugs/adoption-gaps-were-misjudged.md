# Late adoptions were flagged falsely, or not at all

- **Found by:** models testing the flag for late adoptions.
- **Symptoms:** a ranking that was created while the leader's clock was 30 s behind was `degraded` for its first window. A ranking over all time
  omitted a partitioned site's 1,000 events as `live`. By reading, so did any ranking if the partition was under 15 s and the session survived it.
- **Causes:** the site compared its batch times with the leader's wall clock. It allowed 15 s during a session, although the creation waits only for
  reachable sites. And a ranking over all time had no way to hold the flag.
- **Fix:** a catalog update states when it was sent, on the leader's monotonic clock. One that arrives within 2 s and its transfer time has no gap, whatever the
  wall clocks show. A later one is judged like a new session.
- **Rejected:** adding the measured clock offset to the tolerance. A delayed schedule looks like a slow leader, so that would hide real gaps.
- **Tried and undone:** marking the gap of a ranking over all time too. No window ever passes it, so a ranking that was created while any running site was cut off,
  or during a leader failure, stayed `degraded` for good. That hides every later fault, and only deleting the counts ends it. The answer's `first` states
  exactly which events it covers, and a site cannot count a ranking that it does not know. `history/partitioned-site-misses-all-time-ranking` stays expected to fail.
- **Cost:** 8 bytes in each catalog update.
- **Not fixed, by reading:** a late site still compares wall clocks, so a leader that is ahead hides a gap of that length.
- **Still open,** found by a model testing this fix: an update that counts as timely is taken as proof that the creation waited for the site. That is false for a site
  that was unreachable, and a stalled `Resume` delays the clock that judges it. Events of up to 4.5 s after the creation were missing from a `live` final answer. The update
  should state whether the site was reachable. The cases are `history/short-partition-hides-late-adoption` and `history/stalled-resume-hides-late-adoption`.
- **Tests:** `NewRankingTest`, `AdoptionGapsTest`.
