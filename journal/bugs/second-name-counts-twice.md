# Two followed names of one file counted each line twice

**Found by** a model testing the shipper.

**Symptom.** `ship --follow` was given a file and a hard link to it, or a symbolic link that was created after the start. 20 lines counted 40 times.

**Cause.** The paths were compared only at the start, and by the names of their targets.

**Fix.** Before a follower adopts a live file that is not empty, it compares its device and inode with those of the other followed paths. It stops with both names, before it sends a line.
The earlier targets of a directory link are not compared, because they can be the same file and continue one cursor.

**Cost.** Two `stat` calls for each other followed path at each rotation. Only live files of one process are compared: a hard link to a file that has been rotated is a separate log, like a copy of it.

**Test.** `LateFileTest.stopsBeforeASecondNameOfAFollowedFileCounts`.
