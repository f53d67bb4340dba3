# Resolution rounds repeated without end while no site had events

- **Found by:** the simulator, in one of 11,200 seeds (10241 at the time).
- **Symptom:** from 13 s after the last event, an idle site answered about 46 plans of 44 keys a second, until the check failed 13 s later.
  The run had a low limit on entries, tied keys, and retired and merged sites. No answer was wrong.
- **Cause:** two watch lists of 57 keys alternated, and left 36 and 5 keys unproved. Neither was truncated, and
  `Planner.repeatsReactivation` detected only truncated lists. The answer stays `blocked` with `state_limit`.
- **Fix:** `ReactivationHistory` also refuses to return to a list with a dormant key that was adopted at the same cuts and limits.
  On the commit that showed the bug, the seed's trace is unchanged up to the repetition, and the run then passes.
- **Rejected:** counting the reactivated keys of every list passed the seed too, but would refuse a new list that adds needed keys.
- **Cost:** none known. A blocked ranking tries that list again after the next event.
- **Test:** `ReactivationHistoryTest`, of the rule alone, and `IdleRoundsTest`, on two scripted clusters that lose a site. Without the class, an idle
  site receives 176 messages in 6 s in both; without the rule for complete lists, in the first. A search found 4 such histories among tens of
  thousands, so a change of the planner can move them.
