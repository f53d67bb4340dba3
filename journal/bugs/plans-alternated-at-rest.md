# Idle sites got a plan in every tick near the limit on entries

- **Found by:** the simulator, in one seed of 1,600.
- **Symptom:** a ranking's capacity alternated between 332 and 335, and another's between 198 and 199, without any event.
- **Cause:** each change of capacity caused a new watch list, which changed the entries, and those the rankings' shares.
- **Fix:** while the sites use less than half of their capacity, a share that has grown by at most a sixteenth is not adopted.
- **Test:** `PlannerTest.smallChangesOfTheShareNeedNoPlanAtRest`.
