# `ship` compared a file once, and with a stale part of its table

**Found by.** A model testing 0.5.0. The model of several logs found the races.

**How it showed.** Lines counted twice after a move to another disk, after `compress` of a one-line log, after the kubelet's compression through a temporary name, and after
`ship ignore` of a copy. A numbered file of a spool lost the lines that it shared with a deleted one. A held archive was decompressed twice a second, which delayed live lines by 3 s.

**Cause.** Matches were filtered by `isGone` before the files were located. A scan rechecked only the live file. A file that had been empty was trusted by its inode, and the
repeated part of a held copy was measured once.

**Fix.** Locate, then filter, and store that a file has vanished until its own log is scanned. Recheck every located file before the commit. Compare a file again when it
gets its first records. An ignored live file is measured until it outgrows what it repeats. Fingerprints of archives are cached. Indistinct content continues a deleted file only under logrotate's names or with its time.

**What failed.** The ignored file first stayed ignored if it was compressed while `ship` was down, because the archive's size was compared with a size of content. A moved log was
first taken over by any follower that did not watch it, also from another process. A model testing the fix found both.

**Cost.** One more `stat` for each file of a scan. The first comparison of a large held archive still delays the live log.

**Test.** `NeighborLogsTest`, `PatternFilesTest`, `SeveralLogsModelTest`.
