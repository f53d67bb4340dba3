# A directory link that moved while the follower waited for the site counted the backlog twice

**Found by** a model testing the shipper: 2,000 lines for 1,000, and over 13,000 repeats where both targets linked to one file.

**Cause.** The follower observed the link, and then polled, which blocks while the site is unavailable. Another thread recorded the new target meanwhile. With its old observation, the follower took
that for a target which the link had already left, shipped it, and then read the same lines from its own log.

**Fix.** Only targets that were recorded before the observation are shipped in that way, and only if the link still names this log. The same mistake had a second form: a target that the link
really has left can lead to the followed file itself. Such a target is skipped.

**Cost.** None.

**Tests.** `DirectoryLinkTest.copyThatTheLinkMovesToDuringABlockedPollCountsOnce` and `busyLogThatTwoTargetsShareCountsOnceAfterARollback`.
