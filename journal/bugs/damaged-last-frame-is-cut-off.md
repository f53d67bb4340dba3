# Damage to a site's last acknowledged frame was cut off as a torn write

- **Found by:** a model reading the storage's documents.
- **Symptom:** after a power loss, a site whose last acknowledged frame was damaged started without that frame and without an error.
- **Cause:** the commit mark, which tells a damaged frame from a torn one, was never synced.
- **Fix:** the mark is synced after the frame and before the acknowledgement, at sites and mirrors. On a full copy-on-write file system its write
  takes space from the reserve.
- **Other attempts:** one sync cannot cover both, because a mark that reached the disk first would make a torn frame look damaged. The same change,
  f14faac, was reverted once: it shifted the simulator's seed 150 into the bug of silently dropped connections.
- **Cost:** two consecutive syncs for each commit instead of one. If the mark and the last frame, which are in two files, are both damaged, the frame
  still looks torn. `benchmarks/ingest --seed 6101 --warmup 10 --seconds 8`, alternately on 156a06f and 0233cec (which has other fixes too), on 32 idle cores:
  `keys:4000:8` gave 4.36, 3.89 and 4.06 million events/s before, and 4.33, 4.40 and 2.57 after. `keys:1:1` gave 2,561, 2,576 and 2,122 batches/s before, and
  1,900, 1,513 and 833 after. The host withheld CPU time in the last run.
- **Tests:** `RecoveryTest.reportsDamageToTheLastAcknowledgedFrameAfterAPowerLoss`, `DiskFailureTest.commitMarkTakesTheReserveOfAFullCopyOnWriteDisk`.
