# The current view was `blocked` during a rebuild

**Found by** the promise check's rule `scope`, once, at a load average of 260.

**Symptom.** `/current` had the status `blocked` with the scope `reachable`. The manual gives that scope only to an answer that is not blocked.

**Cause.** When both rankings are blocked, the view falls back on the prefix. A rebuilt cluster has none until its roster is complete, so the
view stayed with its source, and copied that status. I read this from the code, and did not reproduce the run.

**Fix.** From feature level 4 the view shows such a source as `degraded`. It is exact at its watermarks, and every site in it is stale.

**Not chosen.** Keeping the last version that was not blocked would keep its sites fresh for ever.

**Cost.** The reason for the blockage is only in `/reachable`.

**Test.** `CurrentViewTest.viewOfARebuiltClusterWithoutAPrefixIsDegradedWhileItsSourceIsBlocked`.
