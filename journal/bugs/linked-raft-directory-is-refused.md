# A coordinator whose `raft` directory is a link was refused

- **Found by:** a model testing [the check of the commit mark](empty-raft-segment-passes-commit-mark.md), which caused it.
- **Symptom:** an intact replica failed its start with "it ends at index=-1".
- **Cause:** `Files.walk` does not follow a link at its root. So the repair of a torn write, and the rewrite and sync after a failed sync, had always skipped such a directory.
- **Fix:** all four walks follow links. It costs nothing.
- **Two more**, found by a model testing that fix. The walks entered `lost+found` at the root of the linked volume, which only root may read, so the start failed where 0.3.0's did not; they share one
  listing that skips it. The free space was measured only in the data directory, so a full Raft volume ended the process; both are measured.
- **Tests:** `TornLogTailTest.replicaStartsWithALinkedRaftDirectory` and `replicaStartsWithLostAndFoundInItsRaftVolume`, `QuotaProbeTest.measuresTheVolumeOfALinkedRaftDirectory`.
