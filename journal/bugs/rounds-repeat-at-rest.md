# Resolution rounds repeated without end while no site had events

- **Found by:** the simulator, in one of 11,200 seeds (10241 at the time).
- **Symptom:** from 13 s after the last event, an idle site answered about 46 plans of 44 keys a second, until the check failed 13 s later.
  The run had a low limit on entries, tied keys, and retired and merged sites. No answer was wrong.
- **Not fixed,** and there is no expected failure. The cause was not found. A guess: two watch lists alternate in a way that
  `Planner.repeatsReactivation` does not detect.
