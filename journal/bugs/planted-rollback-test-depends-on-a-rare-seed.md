# The test of a planted rollback depended on a rare seed

- **Found by:** CI, where none of the 300 seeds of `PlantedBugTest.undetectedRollbackIsCaught` violated P3.
- **Cause:** the check of the protocol usually notices the planted bug first. With rollbacks as the only fault, 82 of 100 seeds ended there, and 1 of 300 in P3.
  I did not find which change moved the seed that had passed.
- **First attempt:** rollbacks as the test's only fault. One seed of 300 then ended in P3, which any change of the protocol could shift.
- **Fix:** a scripted history. A site reports 15 events, is restored to 10, and saves 7 others before it connects. All have one key, so no count
  falls, and only P3 can notice. The test requires that violation with the planted bug, and `log_lost` without it. Each of 50 seeds gave both.
