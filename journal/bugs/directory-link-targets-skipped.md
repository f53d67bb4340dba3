# Targets of a directory link were skipped, or counted again

**Found by** models testing the fixes in [follower-stays-behind-moved-link.md](follower-stays-behind-moved-link.md) and [link-rollback-counts-twice.md](link-rollback-counts-twice.md).

| History | Result | Cause |
|---|---|---|
| Two moves within `--rotation-wait`, or during an outage | The log between them was never read | Only one target was saved, by the thread that waits for the site |
| A second link moves to the first one's old target | `--from-end` applied to the new log | A target that another thread had claimed gave no cursors |
| A link alternates between two logs, or a rollback follows a rotation | Lines counted twice, and excluded files were shipped | The previous target's cursors replaced the whole state |
| A run without `--follow` after a move | The old log's rest was lost | It ignored the saved target |
| A ranking that cannot read the lines exists at a move | The follower stopped at each start | The new state had no options, so they counted as new |

**Fix.** One rule replaces the special cases. The main thread saves every target in order, under the site's URL, and each is shipped in turn. A real path always keeps its own state. The
previous targets give a new state its cursors and options, and can only advance a cursor of an existing one. The request that retires the old log's sender is retried.

A test of random deployments then counted 2,123 lines twice: an archive that was copied through two targets had a cursor near its start, which lost against an older one further on. A complete cursor wins.
One history of 60 still counted 3 lines twice: a log was copied and continued in both directories, and the one branch's archive was copied back beside the other.

**Cost.** The link is resolved twice every 50 ms. A target that comes and goes while `ship` is down leaves no trace that it could find. A move is missed if `--url` changes during the same stop.

**Test.** `DirectoryLinkTest`, `RotationModelTest.countsEachLineOnceAcrossDeployments`, `SiteClientTest.retriesTheRequestThatRetiresASender`.
