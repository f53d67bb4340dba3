# Many archives stalled the follower at each rotation

**Found by** a model testing the clients. With 2,160 archives, no line was shipped for 15 to 20 s after a rotation. A regression of the fix for shredded files.

**Cause.** Each file's name was compared with every other, by a regular expression, twice in each resolution.

**Fix.** The listing has a set of the archives' names. A rotated file's buffer also shrinks after each batch, because a backlog held 4 MiB for each open file (found by reading, and not tested).

**Test.** `FileFollowerTest.comparesListingsOfManyArchivesInLinearTime`.
