# A deleted ranking's keys stayed on a site's disk

- **Found by:** a model reading the site's storage. The first three were shown in tests only.
- **Symptom:** keys stayed after a kill between a deletion and its spill, after a kill between the spill's record and its new segment, in the
  temporary file of a failed certificate journal, and while a group waited for a mirror.
- **Cause:** the snapshot of a starting site cleared the only trace of the deletion. No segment can start during a replay. Nothing deleted the
  temporary file. All erasure waited for the group.
- **Fix:** the counts remember a deletion until the next spill. A snapshot that could not end its segment is repeated. The temporary file is deleted.
  Runs are emptied in any phase of a commit.
- **Still open:** while a group waits for a mirror, keys in the log and the snapshot stay
  (`checks/known-bugs/storage/unconfirmed-batch-blocks-deletion`). The group can neither be dropped, because the mirror may have it, nor be counted,
  because it may not; and it can hold such keys itself. A fix must apply it for the snapshot while cuts exclude it, which needs totals by watermark.
  That was not attempted. Three shortcuts fail on paper. Applying it and pausing the site's protocol blocks the leader's confirmation, which a restarted mirror
  needs. A snapshot without the group differs from the mirror's state at the same position. A snapshot that carries the group must rewrite its key ids, in a new
  file format. On a full disk, keys in the log need space for a snapshot of the other rankings: the log is their only copy, and its bytes
  must equal the mirrors'. A second kill after the starting site's snapshot, or a rebuild from a mirror before the spill, also leaves the keys until
  the next spill.
- **Tests:** `KeyErasureTest`, `JournalFilesTest.failedReplacementLeavesNoKeysBehind`.
