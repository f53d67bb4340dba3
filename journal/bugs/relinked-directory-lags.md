# A follower reported a growing lag after its directory became a link

**Found by** a model testing the fix in [follower-stays-behind-moved-link.md](follower-stays-behind-moved-link.md). A regression.

**How it showed.** After `mv logs x; ln -s x logs` on a busy log, the site flagged the sender as lagging, although every line was counted.

**Cause.** The real path had changed, so the follower waited for the old log to fall idle and reported no progress meanwhile. Both paths led to the
same file, which never fell idle.

**Fix.** Progress is reported if the old path resolves to the new one.

**Cost.** One more path resolution for each poll while a link's target differs.

**Test.** `DirectoryLinkTest.reportsNoLagAfterTheDirectoryBecameALink`.
