# One permitted batch stopped a mirrored site for good

- **Found by:** a model testing the site's storage.
- **Symptom:** a body of 32 MB with 12 rankings became a frame of 290 MB, which both mirrors refused at every reconnection.
  On a machine of 512 MiB, a body of new keys made the site run out of heap, at every later start too.
- **Cause:** nothing bounded what a batch adds to a frame. The mirror assumed 256 MiB. The sender held three copies of a
  frame and one more for each mirror, and the receiver three or four.
- **Fix:** the sender streams frames in verified chunks, and the receiver allocates a frame once, by its header, so existing
  frames pass. New keys are logged in frames of 2 MiB, which needs no new format. `BatchLimits` answers 413 for over 64 MB of
  new keys, the documented excess over the memory limit, and for events that can take over an eighth of the heap in the log.
  Keys past 1 GiB in one request get 413 instead of an arithmetic error.
- **Other attempts:** a limit on all key bytes of a batch would be simpler, but would refuse large batches of known keys,
  which add nothing. Raising the mirror's constant would have left the copies.
- **Cost:** a group with over 2 MiB of new keys takes [a segment of its own](refused-batch-fills-disk.md). A batch past the two
  limits must be divided, which `ship` and the Java producer do by themselves.
- **Tests:** `LargeFrameTest`, which sends a frame of 270 MB within a heap of 400 MiB,
  `IngestQueueTest.batchWithOver64MbOfNewKeysIsRefusedWith413` and `BatchLimitsTest`. In both original cases, a site that was
  stuck on 0.3.0 recovered after the upgrade, with the batch saved.
- **Measured cost** of this and the other fixes on the ingest path, together: none for plain keys. `benchmarks/ingest --seed 6101 --warmup 8
  --seconds 8 keys:4000:8`, alternately on an idle machine of 32 cores, gave 2.94, 2.76 and 2.57 million events per CPU-second for 0.3.0, and
  2.99, 3.00 and 3.12 with the fixes. From a kill to the first acknowledgement took 5.4 to 5.6 s, and 5.6 to 5.8 s.
