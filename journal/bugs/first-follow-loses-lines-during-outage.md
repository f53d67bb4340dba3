# A first `ship --follow` lost the lines that were rotated while it waited for its site

Found by a model testing the clients and connectors: 500 of 3,500 lines counted. `--from-end` skipped all lines written during the wait.

**Cause.** A state is named by the site's log id, so the first run looked at the files only once the site had answered. A site with a new log had the same effect:
after a site's reset, a model testing the clients got 500 of the 2,500 lines of the outage, without those that had been rotated.

**Fix.** `FollowStart` saves the first cursors under the site's URL before any request, so they also survive a restart. It then keeps the log id, and a new log
starts from the state of the previous one.

**Cost.** Two small files and their syncs at each start.

**Tests.** `SavedPositionTest.startsWhereTheFirstRunBeganToWaitForTheSite` and `sendsANewSiteLogTheFilesThatWereRotatedDuringTheOutage`.
