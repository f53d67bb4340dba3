# A new URL made the follower forget a directory link's target

**Found by** a model testing the shipper. A deployment moved the link and spelled the site's URL differently. A moved log counted twice, and one that stayed lost its last lines.

**Cause.** `.target` was named by the URL, so that it can be written during an outage. The states are named by the site's log id.

**Fix.** A copy is named by the log id. Once the site answers, its followed path takes precedence, and the other paths of both files are pending.

**Cost** (not timed). One more synced file at each move of a link.

**Test.** `DirectoryLinkTest.finishesThePreviousTargetUnderAnotherUrlOfTheSite`.
