# The upgrade lists a site that release 0.3 had merged as missing from the open periods (open)

**Found by** a model testing the upgrade.

**Symptom.** A site was merged, and a calendar ranking was created later. The period that is open at the upgrade has that site in `excluded_sites`. No count is wrong.

**Cause.** Release 0.3 records neither when a site was retired nor when it was merged, so both are dated at the upgrade. The later ranking has no certificate with the merged log.

**Why it is open.** That state equals the one of a site that had events in the ranking, and whose merge did not move it. Flagging is the safe side, and ends with the next period.

**Test.** `checks/known-bugs/operator/upgrade-excludes-merged-site-from-period`, expected to fail.
