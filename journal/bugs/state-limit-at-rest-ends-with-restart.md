# A ranking at rest stays at `state_limit` although its proof fits (open)

**Found by** a model testing the planner with bursts of nearly tied keys.

**Symptom.** With 410 such keys at two sites, k = 10 and `--max-tracked-entries 400`, the ranking was `blocked` with `state_limit` for the 38 s that were observed after the
last event. A restart of the coordinator proved it with the same limit, and so did one event every 2 s. No answer was wrong. Release 0.3 stays blocked after the restart too.

**Cause.** Not established. The watch list fills the capacity of 200, and a new leader's planner gets past that.

**Failed attempts.** The suspect was `WatchListTrimmer`, which releases a full list only once for the same counts. A second release did not end the block. Neither did one every
6 s: each of six further releases found the list at 200 keys again. Both are undone, because unbounded releases would [repeat rounds at rest](rounds-repeat-at-rest.md).

**Test.** `checks/known-bugs/history/state-limit-at-rest-ends-with-restart`, expected to fail.
