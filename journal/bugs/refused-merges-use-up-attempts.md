# Merges that moved nothing used up a site's 999 attempts

**Found by** a model that listed the known limits.

**Symptom.** After 999 merges that had ended with their first step, the site refused all merges.

**Cause.** An attempt's number names its staged panes, and the first step took one although it stages nothing. Waiting for the leader repeats that step.

**Fix.** The first step only checks. The second takes the number, and writes both steps' records, so the log's format is unchanged.

**What remains.** A site still takes 999 attempts that send counts. A discarded attempt's counts stay in runs until those are merged, so its
number cannot be used again. The refusal comes before the registration, so the directory can go to another site.

**Test.** `MergeTest.attemptsThatEndAfterTheirFirstStepTakeNoNumber`.
