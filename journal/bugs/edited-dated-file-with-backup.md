# A dated file that was edited with a backup counted twice

**Found by** a model testing the clients and connectors. It came with the fix for [the end of daylight saving time](dated-link-targets-were-skipped.md).

**Symptom.** While `ship` was down, an earlier target of a dated link was masked with `sed -i.bak`, and the link moved. The edited day counted again.

**Cause.** An earlier date showed an edit only if a known file had vanished, and the cursor had moved to the backup. The test for [other edits](edited-copies-count-twice.md) already allowed for backups.

**Fix.** Both tests use `CursorMatcher.canBeReplacedBy`.

**Cost.** None.

**Test.** `LateFileTest.datedFileThatIsEditedWithABackupDuringAStopIsNotNew`.
