# A coordinator whose `raft` directory is a link was refused

- **Found by:** a model testing [the check of the commit mark](empty-raft-segment-passes-commit-mark.md), which caused it.
- **Symptom:** an intact replica failed its start with "it ends at index=-1".
- **Cause:** `Files.walk` does not follow a link at its root. So the repair of a torn write, and the rewrite and sync after a failed sync, had always skipped such a directory.
- **Fix:** all four walks follow links. It costs nothing.
- **Test:** `TornLogTailTest.replicaStartsWithALinkedRaftDirectory`.
