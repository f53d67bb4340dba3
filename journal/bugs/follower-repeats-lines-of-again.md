# A follower repeated the new lines of a run with `--again`

Found by a model testing the clients: 500 lines that were written while the follower was stopped counted twice.

**Cause.** `--again` saves its position in a state of its own, which a follower consulted only for files without a cursor.

**Fix.** The first resolution of a run also consults it for each unfinished file, if that state is ahead of the cursor and has a modification time that is not earlier.

**Cost.** That start reads the shipped part of the file for its checksum.

**Test.** `SavedPositionTest.followsFromWhereARunThatCountedAgainStopped`.
