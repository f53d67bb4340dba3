# A period closed without copies after a site had returned

**Found by** simulator seed 1504 at `a64cab2c`.

**Symptom.** A final answer was served while no site had a copy, although one site was not retired. The loss of all coordinator disks before the
leader's next upload would have lost it.

**Cause.** A period closes without copies while every site is retired. A leader that applied its log late proposed that, and the log already had the
site's reset and its new registration. An update was checked only against the catalog's version, which those had not changed.

**Fix.** An update says if it assumes that every site is retired, and is refused if one is not. The simulator's check was right. It had excused the
same race with the first site's registration, and no longer does.

**Tests.** `PeriodClockTest.updateThatAssumesNoSiteIsRefusedWhileASiteIsNotRetired`, and `PeriodCloserTest`.
