# A follower exited when its directory was deleted

Found by a model testing the clients: none of the 5,000 unread lines of the open file counted.

**Cause.** Listing the directory threw, and nothing is read while a resolution is due.

**Fix.** While the directory is missing, the open files are read. An empty listing was not used: it drops the cursors of excluded files, and the directory can return.

**Cost.** The site counts the log as lagging. A start with a missing directory still fails with an error.

**Test.** `DirectoryLinkTest.readsAnOpenFileAfterItsDirectoryWasDeleted`.
