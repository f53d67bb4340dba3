# A whole period was flagged for wrong times that ended before it

**Found by** a search for seeds that show a planted bug. Seed 7344 also failed without it.

**Symptom.** After crashes and clock steps, s1 was merged into s2, and an hourly ranking stayed `degraded` without an excuse.

**Cause.** The merge only passed on s1's flag. A process of s1 had given times from a leader's clock that was 5 hours behind. Its successor
agreed with the leader 2.5 s before the hour ended, and marked the times as wrong until `latestTimeMs`, which is 4 s after the agreement. That range
crossed the boundary, so the next hour was stale to its end.

**Wrong guesses.** The merge, and the flag for [late adoption](late-adoption-is-not-flagged.md).

**Fix.** The range ends at the agreement, as it does for a process's own wrong times. The seed passes on its original build with only that class replaced.

**Test.** `BatchTimesTest`.
