# `ship` counted the files of other logs

**Found by.** A model testing 0.5.0.

**How it showed.** With two logs and the manual's `--rotated 'old/*'`, 400,000 lines counted as 800,000. The rotations of an unfollowed log counted too. After a `gzip`
of a followed file, or a move to an `olddir`, so did the next file that anyone created beside it.

**Cause.** Any match of a glob with a time in the rotation's interval was proved new. Any deletion of a followed name and the next creation were taken for a rename.

**Fix.** A name belongs to the longest log name that gives it. Other numbered matches of a wildcard count only for a log that has used such names. A reported rename
holds only if the file that left the path is at a reported target.

**What failed.** The first version took the shortest log name, so `access.log` got the rotations of `access-443.log`. It also skipped names that start with a date, and held
older archives whose scheme it had just learned. A model testing the fix found all three.

**Cost.** Until a log has rotated once, a numbered file of an unknown log in its `olddir` is held.

**Test.** `NeighborLogsTest`, `SeveralLogsModelTest`.
