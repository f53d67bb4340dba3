# Spills starved a backfill, and with it a period's final answer

**Found by** the simulator, in seeds 4394 and 7618 of release 0.5.0, and in seed 1048 later.

**Symptom.** A busy site's backfill made a step in several seconds, so its ranking kept `gap_first`, and a period waited for minutes.

**Cause.** No step ran from the time that the tables were full until their spill had ended, so that batches had the memory. A site that spills without a pause is always in that state. In seed 1048, 387 of the last 400 attempts were
refused for it. The late period had been listed as a bug of its own, with an untraced cause.

**Fix.** During a spill, a backfill may take a quarter of the memory that the spill allows the new table. Each spill starts a new allowance.
One step after each spill was the obvious rule. By the trace of seed 7618, 300 steps were left, which would have taken as many spills.

**Cost.** While a backfill runs, batches can wait for a spill a quarter sooner.

**Test.** `BackfillTest.backfillOfAPeriodEndsWhileOneSpillFollowsAnother`, and both seeds in `SimulationTest`.
