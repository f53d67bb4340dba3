# A sparse ranking by weight was blocked at the start of each period

- **Found by:** the simulator, in one seed of 12,000.
- **Symptom:** with round trips of 260 ms, an hourly ranking needed three rounds where the tick leaves time for two.
- **Cause:** the first round lowered the border and kept the rounding of the old hour's sums, which hid that fewer than k keys had any weight. The second ended the
  rounding, and only the third set the border to 0.
- **Fix:** a round that lowers the border's share more than sixteenfold also ends the rounding.
- **Not fixed:** under heavy traffic a new period is still a cold start, whose keys need time on the link.
- **Test:** `PeriodStartTest`.
