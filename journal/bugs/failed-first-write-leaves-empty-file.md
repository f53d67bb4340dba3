# An upgrade on a full disk left a replica that never started again

**Found by** a model testing upgrades of a secured cluster under disk faults. The [commit mark](zeroed-sector-truncates-raft-log.md) had introduced it.

**Symptom.** A coordinator's first start on 0.4 had no free block, and exited. After space was freed, every start failed with "the commit mark is damaged". The log was intact.

**Cause.** Ratis's `AtomicFileOutputStream.close` renames its temporary file also after a write has thrown, so try-with-resources published an empty file.
The directory's `format` file had the same mistake, also in 0.3.0.

**Fix.** `FileSync.createFile` writes, syncs and renames, and stops at the first failure.

**Rejected.** Reading an empty mark as absent. Damage to an existing mark would then disable the check.

**Cost.** One more sync of a directory, at the first start.

**Test.** `FailedFirstWriteTest`, for both files.
