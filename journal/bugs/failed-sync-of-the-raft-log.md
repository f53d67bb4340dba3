# A failed sync left a hole in the Raft log

**Found by.** A model that tried the fault of a site's log on the coordinator's files.

**How it showed.** A single replica's disk, a thin volume, was full for one write. The replica exited, restarted and confirmed a new
ranking. After a new mount it failed to start with `Log entry corrupted`: the disk had 6,874 of a segment's 23,255 nonzero bytes.

**Cause.** After a failed sync, Linux keeps the pages readable and marks them clean. The next start synced the log without writing
them, and Ratis appended behind them. The history's files get their names only after a successful sync, but a repeated write of a
stored answer counted as durable without a sync of its directory.

**Fix.** Each start writes the log's segments over themselves before it syncs them. A repeated write of an answer syncs the
directories, including the one that holds `history`.

**Cost.** A start writes the log once more, which snapshots keep short.

**Test.** `DataDirectoryTest` and `HourFilesTest.repeatedWriteOfAnAnswerSyncsItsDirectories`. The gap in the history was found by
reading, and not shown with a power loss.
