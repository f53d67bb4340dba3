# `ship` took unknown content for empty or finished

**Found by.** A model testing 0.5.0.

**How it showed.** Whole files were missing, with nothing held: a rotation that had been unreadable, one that 0.4.0 had queued, a live file with the inode of an ignored one, a
log whose volume had been unmounted, a growing file with the name of a rotation, and an archive that arrived with an old time. After an update of the JDK, an unchanged live file was held.

**Cause.** An empty fingerprint meant empty, unreadable or imported. Exclusion was silent and permanent. A pattern's row was removed with its last file. Two new, empty
files with one inode were equal, because a birth time that equals the modification time was taken for none.

**Fix.** The size alone says whether lines remain, and only a read stores 0. An unread file is found in its archive by its time. An excluded file that grows is held. A
row without files becomes dormant. The directory shows whether birth times exist.

**What failed.** Reading the fingerprint of a vanished file from its descriptor made it count beside its archive, until that moved into the scan. A dormant row first remembered
its last file, and held a spool's next file with that name.

**Cost.** The table has version 6, which 0.5.0 refuses. Without birth times, each `stat` of a file needs one of its directory.

**Test.** `UnreadFileTest`, `PatternFilesTest`, `LegacyStateTest`, `FileTableTest`.
