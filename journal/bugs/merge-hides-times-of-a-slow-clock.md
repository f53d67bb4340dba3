# A merge hid event times that were too early

- **Found by:** a model that removed the simulator's excuse for the times of a merged log. With only clock steps, crashes and merges, 3 of about 55 runs failed.
- **Symptom:** a site starts while the coordinator's clock is 10 minutes behind, takes that time, and saves 10 events. It is stopped, the clock is corrected,
  and the site is merged. A window of 5 minutes is then `live` without those events.
- **Cause:** a merge marked only the range of the given times as mistimed. The true times can be as late as the merge.
- **Fix:** the receiver extends the range to its own time. It refuses such a merge until a leader has confirmed its clock.
- **First attempt:** without that refusal. The simulator then found a receiver that was behind too, and was killed before its correction.
- **Rejected:** the clock of the `merge` command. It often runs on the machine whose clock is wrong, and one that is 40 days ahead would flag the window for 40 days.
- **Cost:** after the merge of a log whose last times are unconfirmed, the receiver is stale until each window has passed the merge, and so in each period with a boundary before it.
- **Tests:** `MergeTest.windowIsMistimedUntilTheMergeOfALogWithUncheckedTimes`. The simulator excuses no time of a merged log, and passed 191 runs with those faults.
  The reproduction on real processes gave a flag.
