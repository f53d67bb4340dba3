# A period got no final answer (partly open)

**Found by** a model that listed the known ways to break the promises.

## A site was away for a day (fixed)

The leader gave a period up one day after its grace, and the sites deleted its counts, although the lost site still had its own. It now waits as long
as the history would keep the answer. The cost is disk: while one site is down, all others keep every period since, for 30 days by default, and those
periods show only their last view. Retiring the site ends that. `PeriodCloserTest.waitsForALostSiteUntilTheRetentionEndsAndThenStoresTheAnswerWithoutIt` shows it.

## Every coordinator disk is lost (open)

A period that closed after the history's backup loses its final answer. The replicas had its only copies, as they have of all history, because the sites delete a
closed period's counts. A fix needs the sites to keep those counts for the retention, up to 720 periods for each hourly ranking, and a closing that can go back to
an earlier period. The answer proved again could still differ from the one that readers had, if a site was reset or retired in between. It was not attempted.

## The proof reaches a limit (open)

An exact answer can need every key. Waiting for a higher `--max-tracked-entries` would hold back every later period, since periods close in order.
