# A follower exited during a slow snapshot transfer

- **Found by:** a model testing the fixes of partial link faults.
- **Symptom:** with 16 MB at 2 Mbit/s, the follower exited after 60 s with 10 to 12 MB received. A restart discards them.
- **Cause:** `ProgressWatchdog` counted only applied entries as progress.
- **Fix:** a new maximum of the received bytes is progress too. Any growth would not do, since a transfer that keeps starting again would never end.
- **Cost:** one listing of the installation directory in each round of probes.
- **Test:** `ProgressWatchdogTest.snapshotTransferIsProgressUnlessItOnlyStartsAgain`.

## Two more, on slower links

Found by a model testing the cluster under faults.

| Symptom | Cause | Fix |
|---|---|---|
| 32 MB at 4 Mbit/s started again every 24 s for good, and filled the follower's disk | Ratis gives a chunk 24 s from when it is queued, and seven of 2 MiB were. It leaves an abandoned transfer's chunks, whose sum passed for progress | Chunks have 128 KiB, and all but the latest transfer are deleted. That snapshot arrived in 71 s, of which the link needs 64 |
| A follower that had missed 8 MB exited after 60 s at 1 Mbit/s | One append has up to 8 MiB, and nothing is applied before its end | The bytes of the current append are progress too. It caught up in 178 s |

A longer timeout for chunks was rejected, as a paused follower would hold a transfer for minutes. Limiting the entries of an append would slow every catch-up over a long round trip.

**Cost.** A snapshot moves at most 896 KiB in a round trip, and below 310 kbit/s it still starts again.

**Tests.** `SnapshotStoreTest.abandonedTransferIsDeletedAndIsNoProgress` and `AppendProgressTest`, which cover the new classes. The chunk size has only the measurement above.

[Repeated copies of a slow append](repeated-appends-end-follower.md) ended a follower too.

## Still open: a follower of 0.3

A model testing the renewal of a dropped connection showed that a follower of 0.3, which reports no byte count, gets none and exits after 62 s. Without the count the leader cannot tell a dead connection from
a slow append, so no fix was tried. `history/dead-append-connection-ends-old-follower` is expected to fail.
