# A directory link that moved while the follower waited for the site counted the backlog twice

**Found by** a model testing the shipper: 2,000 lines for 1,000, and over 13,000 repeats where both targets linked to one file.

**Cause.** The follower observed the link, and then polled, which blocks while the site is unavailable. Another thread recorded the new target meanwhile. With its old observation, the follower took
that for a target which the link had already left, shipped it, and then read the same lines from its own log.

**Fix.** Only targets that were recorded before the observation are shipped in that way, and only if the link still names this log.

**A wrong guess.** I also skipped a left target that leads to the followed file itself, and could not make a test fail without that: such a target is shipped only once it has been idle for
`--rotation-wait`. The skip was removed.

**Cost.** None.

**Test.** `DirectoryLinkTest.copyThatTheLinkMovesToDuringABlockedPollCountsOnce`.
