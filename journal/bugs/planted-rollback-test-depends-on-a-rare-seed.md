# The test of a planted rollback depended on a rare seed

- **Found by:** CI, where none of the 300 seeds of `PlantedBugTest.undetectedRollbackIsCaught` violated P3.
- **Cause:** the check of the protocol usually notices the planted bug first. With rollbacks as the only fault, 82 of 100 seeds ended there, and 1 of 300 in P3.
  I did not find which change moved the seed that had passed.
- **Fix:** that test injects only rollbacks. It still requires P3 within 300 seeds. Without the planted bug, all 300 pass.
  A model that did not write the change found it as strict.
- **Still open:** one seed in 300 is a thin margin. A scripted history in which the restored site passes its old watermark before it connects should be reliable.
