# A window stays degraded after a merge (open)

**Found by** a search for seeds that show a planted bug. Seed 7344 also fails without it.

**How it shows.** After crashes, resets and clock steps, s1 is merged into s2. For the next 30 s a window flags s2 and s3 as stale, and the
simulator accepts no excuse for it. The safety checks pass until then.

**Cause.** Not diagnosed. The flag for [late adoption](late-adoption-is-not-flagged.md) is a suspect, and so is the simulator's excuse for it.

**Test.** `simulator/simulate --seed 7344 --trace`. CI does not run it.
