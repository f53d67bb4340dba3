# A merge hid event times that were too early

- **Found by:** a model that removed the simulator's excuse for the times of a merged log. With only clock steps, crashes and merges, 3 of about 55 runs failed.
- **Symptom:** a site starts while the coordinator's clock is 10 minutes behind, takes that time, and saves 10 events. It is stopped, the clock is corrected,
  and the site is merged. A window of 5 minutes is then `live` without those events.
- **Cause:** a merge marked only the range of the given times as mistimed. The true times can be as late as the merge.
- **Not fixed.** The simulator excuses such times only after a coordinator's clock has been behind.
- **Test:** `operator/merge-hides-times-of-a-slow-clock`, an expected failure.
