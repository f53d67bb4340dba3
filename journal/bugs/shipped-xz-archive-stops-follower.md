# The xz archive of a fully shipped log stopped the next start

**Found by** a model testing the clients and connectors. 0.3.0 continued.

**Symptom.** All lines were shipped in two or more batches, `ship` stopped, and the log was rotated and compressed with xz. The next start named the archive as one that can have unshipped lines.

**Cause.** An equal modification time explains such an archive, but a batch was saved with the metadata of the poll before it.

**Fix.** The metadata is recorded after the check of the file's fingerprint, as before, but before the batch is saved.

The archive of an empty generation stopped it too. Those of xz and bzip2 have 32 and 14 bytes, and any content makes them larger, so they are now passed over.

**Cost.** None. An empty archive in a further format still needs a generation that explains it.

**Test.** `VanishedFileTest.archiveInAnotherFormatOfALogThatWasShippedInTwoBatchesIsNoError` and `emptyArchiveInAnotherFormatIsNoError`.
