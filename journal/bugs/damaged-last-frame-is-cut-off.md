# Damage to a site's last acknowledged frame was cut off as a torn write

- **Found by:** a model reading the storage's documents.
- **Symptom:** after a power loss, a site whose last acknowledged frame was damaged started without that frame and without an error.
- **Cause:** the commit mark, which tells a damaged frame from a torn one, was never synced.
- **Fix:** the mark is synced after the frame and before the acknowledgement, at sites and mirrors. On a full copy-on-write file system its write
  takes space from the reserve.
- **Other attempts:** one sync cannot cover both, because a mark that reached the disk first would make a torn frame look damaged. The same change,
  f14faac, was reverted once: it shifted the simulator's seed 150 into the bug of silently dropped connections.
- **Cost:** two consecutive syncs for each commit instead of one. If the mark and the last frame, which are in two files, are both damaged, the frame
  still looks torn.
- **Tests:** `RecoveryTest.reportsDamageToTheLastAcknowledgedFrameAfterAPowerLoss`, `DiskFailureTest.commitMarkTakesTheReserveOfAFullCopyOnWriteDisk`.
