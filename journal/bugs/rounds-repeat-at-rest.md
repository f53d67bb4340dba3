# Resolution rounds repeated without end while no site had events

- **Found by:** the simulator, in one of 11,200 seeds (10241 at the time).
- **Symptom:** from 13 s after the last event, an idle site answered about 46 plans of 44 keys a second, until the check failed 13 s later.
  The run had a low limit on entries, tied keys, and retired and merged sites. No answer was wrong.
- **Cause:** two watch lists of 57 keys alternate, and leave 36 and 5 keys unproved. Neither is truncated, and
  `Planner.repeatsReactivation` detects only truncated lists. The answer stays `blocked` with `state_limit`.
- **Not fixed,** for lack of time, and there is no expected failure. Counting the reactivated keys of every list was not tried.
