# A generation that repeats the previous one is skipped

**Found by** models listing the known bugs and testing the shipper.

**Fixed part.** After a rename with compression, the new live file can get the old inode. If it began with the archive's lines, it was taken for the old file, and the archive for its copy. A different
birth time rules that out. Test: `FileFollowerTest.countsALiveFileThatReusesTheInodeAndRepeatsTheArchive`.

**Open part.** While `ship` is down, the log `A` is copied and truncated, and the writer logs `A` again and then `B`. The directory has `access.log.1` with `A`, and the same live inode with `A B`. A copy followed
by `B` alone leaves the same names, bytes, inodes and order of times. That is what logrotate's `copy` does, and `copytruncate` between its two steps or if it is killed there. No reader can tell them apart.

Stopping in that state would stop those correct histories, which nginx and logrotate produce, for one that needs the same time stamps twice. `ship` therefore takes the file for a copy.
For lines without times a stop would be right, once the copy has outlasted any truncation and if the follower has not seen it before. That needs saved cursors for copies, and was not built.

**Test.** `checks/known-bugs/clients/repeated-generation-is-skipped`, expected to fail.
