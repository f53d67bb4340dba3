# A merge hid that a site had closed a period by a shorter grace

**Found by** a model testing the operator's tools.

**Symptom.** A site was cut off while the grace was raised, omitted events by the old one, and was merged. The final answer was `live`, with the wrong first rank.

**Cause.** Only a site that saves the new catalog [compared the graces](longer-grace-ignored-by-waiting-period.md), and a merged site never does.

**Fix.** The merge states the directory's last closed period and its grace. A receiver with a longer one marks the periods up to that one, so their final answers are `degraded`.
The events cannot be counted, because the directory never had them in that period.

**Cost.** None.

**Test.** `ClosingPeriodTest.mergeMarksAPeriodThatTheDirectoryHasClosedByAShorterGrace`.
