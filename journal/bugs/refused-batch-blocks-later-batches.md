# A batch that did not fit the disk blocked all later ones

- **Found by:** a model testing the site's storage.
- **Symptom:** with 12 MiB free, a batch of 20 MB got 503, and so did each batch of one event after it, until a restart.
- **Cause:** the new keys of the refused batch kept their ids, and every later frame had to log them first.
- **Fix:** a batch whose new keys exceed the free space is refused before they get ids. If the write fails anyway, as under a quota, a spill drops the
  keys.
- **Other attempts:** none. Removing keys from the dictionary would race with the threads that read it.
- **Cost:** the check uses the uncompressed size, so it can refuse a batch that would just fit.
- **Tests:** `DiskFailureTest.batchThatExceedsTheFreeSpaceDoesNotBlockTheNext` and `keysOfABatchThatExceedsAQuotaAreDropped`.
