# Idle connections to the Raft port ended the leader

**Found by** a model testing the Raft log's commit mark, whose regression this was.

**How it showed.** With 1,100 idle connections under a limit of 1,024 descriptors, the leader exited with "cannot write the commit mark".

**Cause.** Each write opened the file.

**Fix.** It stays open. A `FileChannel` was rejected, because an interrupt closes it. Connections to that port still have no limit.

**Cost.** A group of one syncs the file's metadata too.

**Test.** `TornLogTailTest.commitMarkIsWrittenWithoutOpeningItsFile`.
