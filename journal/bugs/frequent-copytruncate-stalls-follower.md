# Frequent `copytruncate` rotations stalled the follower

**Found by** a model testing rotations. With a writer that does not append, 30 MiB of leading NULs and six rotations a second, the follower fell behind until they stopped.

**Cause.** A resolution is discarded if the directory changes meanwhile, and it read each file's NULs several times. After a successful one the follower also paused for 200 ms, and then found the next rotation.

**Fix.** There is no pause before reading. The search for a file's text starts at the highest known text offset of the same log that follows a NUL, so its cost is one generation's size.

| Attempt, at load averages of 80 to 185 | Lines of 30,001 when the rotations stop |
|---|---|
| No pause, and offsets cached for each version of a file | 151 in one run, at least half in another |
| Offsets cached for each inode, and used for reading too | 501 to 6,001 in four runs: reading one new copy's hole still took a rotation period |
| Offsets shared by the log's generations | 29,351 to 29,801 in four runs |

A binary search was not built: it can land in NULs that a power loss has left after text. Java 17 has no `SEEK_DATA`.

**Cost.** Text is skipped if a restarted writer's file has both leading NULs and a second run of them that covers a known offset.

**Test.** `FileFollowerTest.readsTheLeadingNulsOfALogOnce` and `findsTheTextOfAWriterThatRestartedAtALowerOffset`.
