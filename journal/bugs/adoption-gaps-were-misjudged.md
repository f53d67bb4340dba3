# Late adoptions were flagged falsely, or not at all

- **Found by:** models testing the flag for late adoptions.
- **Symptoms:** a ranking that was created while the leader's clock was 30 s behind was `degraded` for its first window. A ranking over all time
  omitted a partitioned site's 1,000 events as `live`. By reading, so did any ranking if the partition was under 15 s and the session survived it.
- **Causes:** the site compared its batch times with the leader's wall clock. It allowed 15 s during a session, although the creation waits only for
  reachable sites. And a ranking over all time had no way to hold the flag.
- **First fix:** a catalog update stated when it was sent, on the leader's monotonic clock. One that arrived within 2 s and its transfer time had no gap, whatever the
  wall clocks showed. A later one was judged like a new session.
- **Its gaps,** found by a model testing it: a timely update was taken as proof that the creation had waited for the site. That is false for a site
  that was unreachable, and a stalled `Resume` delayed the clock that judged it. Events of up to 4.5 s after the creation were missing from a `live` final answer.
- **Fix:** the update repeats the time of the site's last tick that the leader has received, so the site bounds its age on its own clock. It is timely within 3 s and at most
  1.5 s of transfer. While a site is unreachable, the creation of a window returns only after 5 s. An event that follows the reply is then after any timely update, and
  beyond the tolerance of the wall clocks. The tick alone flagged the stalled `Resume`, but not the short partition.
- **Rejected:** stating in the update whether the site was reachable. It can become unreachable while the update is in flight. Flagging every batch within
  the clocks' tolerance of the creation would degrade the first window after most failovers.
- **Rejected:** adding the measured clock offset to the tolerance. A delayed schedule looks like a slow leader, so that would hide real gaps.
- **Tried and undone:** marking the gap of a ranking over all time too. No window ever passes it, so a ranking that was created while any running site was cut off,
  or during a leader failure, stayed `degraded` for good. That hides every later fault, and only deleting the counts ends it. The answer's `first` states
  exactly which events it covers, and a site cannot count a ranking that it does not know. `history/partitioned-site-misses-all-time-ranking` stays expected to fail.
- **Why that stays open:** the events cannot be counted afterwards, because the log has only the keys of the rankings of its time, not the records. A cut-off site
  cannot know that a ranking was created. It would have to stop acknowledging in every outage, or save each whole record during one, for as long as that lasts, on its disk and its
  mirrors'. The first gives up ingest during outages. The second is a new kind of log, and was not attempted. Refusing the creation while a site is unreachable would forbid it
  at most times with 400 sites, and would still miss a site that is cut off just after the commit.
- **Cost:** 8 bytes in each catalog update. Creating a window, or changing it, takes 5 s while a site that has never reported it is unreachable. A catalog that needs
  over 1.5 s on a slow link can make the first window `degraded`.
- **A leader that is ahead** hid a gap of that length, as a model found by reading. On real processes, with 30 s or 6 s, a `live` final answer lacked a partitioned site's 1,000 events.
  A late site now marks up to its last batch, whatever its time, if the leader is ahead, was at their last comparison, or has dated the ranking in the future. A delay cannot cause any of these.
  The cost: such a site can be stale in the first window without a missing event. The simulator accepts that flag only after such a difference of the clocks, for a site with a batch in the window from before its adoption.
- **Rejected:** dating the creation by the sites' median clock. One wrong site could then date a ranking, and its first period, in 1970.
- **Still open:** the leader's clock is ahead only while the site is away, or the site restarts; the site returns after that lead has passed; and it has no batch from after it. It then has the same
  log, catalog and clocks as a site whose batches preceded the creation. `operator/corrected-leader-clock-hides-adoption-gap` is expected to fail.
- **Tests:** `NewRankingTest`, `AdoptionGapsTest`, `CoordinatorServerTest.creationOfAWindowWaitsUntilAnUnreachableSiteCanDetectItsGap`.
