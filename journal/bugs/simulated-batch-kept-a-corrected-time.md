# The simulator appended a batch with a time from before a clock correction

- **Found by:** the simulator, in one of about 1,500 seeds, while a change of labels was tested.
- **Symptom:** `P4 time`: a window had an event with a wrong time, and no stale flag.
- **Cause:** the simulated site, not the product. A batch got its time at its creation, waited behind a merge step, and was appended after the site
  had logged the correction of its clock. A real site takes the time at the append (`IngestQueue.appendGroup`).
- **Fix:** the producer abandons an unsaved batch with a wrong time before each commit, as it did after a restart. No check changed.
- **Test:** the simulator's seeds.
