# A log that moved back with its directory link counted twice

**Found by** a model testing the fix for moved directory links. Release 0.3.0 did not follow the link at all.

**Symptom.** A deployment moved the log to a new directory and pointed `current` there. A rollback did the reverse, and every line that had been
shipped in between counted again.

**Cause.** The cursors of the directory that the link leaves are only a start for a target without a state. The first directory had its old
state, which matched the file at the position where it had left.

**Fix.** If the same file is further ahead in the cursors that come with the link, they replace the target's state.

**Cost.** None. A log that is copied back, and so has another inode, is not covered.

That replacement [dropped other cursors](directory-link-targets-skipped.md), and gave way to advancing single ones.

**Test.** `DirectoryLinkTest.logThatMovesBackWithItsLinkContinuesWhereItWas`.
