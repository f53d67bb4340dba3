# A coordinator could not start from its own snapshot

- **Found by:** a model testing 0.5.0.
- **Symptom:** five rankings with 50 MB of ranked keys ran in a heap of 600 MB, and each start then ended with `OutOfMemoryError`.
- **Cause:** the snapshot has each ranked key five times. A start held the file in three copies, and decoded each occurrence into its own key. Above 2 GiB no array could hold it.
- **Fix:** the snapshot is decoded from its file in parts, and equal keys share one instance. Trends and answers are written in chunks too, as certificates already were.
- **Cost:** a hash lookup for each key at a start, and the trends are encoded twice, once for their length. The format is unchanged, so the file is as large as before.
- **Limit:** the upgrade from an earlier format still holds its snapshot in memory.
- **Tests:** `RestoredKeysTest` and `StreamedBitsTest`.
