# A refused batch filled the disk with its keys

- **Found by:** a model testing the fix for [large frames](large-frame-stops-mirrored-site.md), which caused it. No release has it.
- **Symptom:** after a batch of 20 MB got 503 on a disk with 13 MB free, 245,760 bytes were free, also after a restart.
  Later batches got 503 too.
- **Cause:** `DurableSiteStore.tryWriteFrame` synced the new keys in frames of 2 MiB, and kept the earlier frames when a later
  one failed. Each retry added the next ones that fitted.
- **Fix:** the frames of such a group go to a temporary file, which becomes a log segment when all of them are synced, as a
  mirror's backlog does. A failure deletes it, and so does the start after a crash. No format changes.
- **Other attempts:** truncating the log was considered. It would have to lower the commit mark, and a crash before the
  truncation would leave the keys.
- **Cost:** a group with over 2 MiB of new keys starts a segment, and is synced before it is sent to the mirrors. It takes one
  sync of the file and one of the directory, instead of one for each frame. Not benchmarked.
- **Not fixed:** the refused keys stay in memory, and must be logged before the next batch, or be dropped by a restart.
- **Test:** `DiskFailureTest.refusedBatchOfSeveralFramesTakesNoDiskSpace`.
