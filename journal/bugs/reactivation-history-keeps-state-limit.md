# A ranking at rest stays at `state_limit` with free entries (open)

**Found by** a model testing the planner with bursts of nearly tied keys.

**Symptom.** With up to 550 such keys at three sites, k = 20 and `--max-tracked-entries 900`, the ranking stayed `blocked` with `state_limit` while 300 to 675 entries were in use.
A lower k did not always help. A restart of the coordinator proved it. No answer was wrong.

**Cause.** In the tester's logging build, `ReactivationHistory` refused a complete list that it had adopted before, and the planner tried no other. Only a new cut or
limit clears that history. One event every 2 s ended the block in only one of two runs, so there may be a second cause.

**Why it is open.** That refusal is what keeps [rounds from repeating at rest](rounds-repeat-at-rest.md). The planner would need another list to try. No fix was tried.

**Test.** `checks/known-bugs/history/reactivation-history-keeps-state-limit`, expected to fail. It depends on the order of the reports, and showed in 3 of 6 runs.
