# A damaged last frame was cut off as a torn write

- **Found by:** a review of the documented limits of recovery.
- **Symptom:** after a power loss, a site whose last acknowledged frame was damaged started without that frame and without an error.
- **Cause:** the commit mark, which tells a damaged frame from a torn one, was never synced.
- **Fix:** the mark is synced after the frame and before the acknowledgement, at sites and mirrors. A failure to write it ends the process,
  as a failed sync of the log does.
- **Other attempts:** none. One sync cannot cover both: a mark that reached the disk first would make a torn frame look damaged.
- **Cost:** two consecutive syncs for each commit instead of one. The effect on throughput was not measured.
- **Tests:** `RecoveryTest.reportsDamageToTheLastAcknowledgedFrameAfterAPowerLoss`.
