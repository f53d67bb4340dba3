# A failed sync left a hole in the log

- **Found by:** a model testing the site's storage.
- **Symptom:** on ext4 over a thin volume, one `fdatasync` failed. The restarted site acknowledged more batches. After a new
  mount it refused to start, and only `sites reset` remained.
- **Cause:** Linux marks the pages of a failed writeback clean and keeps them. Recovery read the frame from the page cache,
  and its sync wrote nothing. A mirror reported such a frame as synced.
- **Fix:** `WriteAheadLog.replay` writes the bytes above the commit mark again before its sync, if a frame starts there. The
  simulator's disk drops the writes of a failed sync, as Linux does.
- **Other attempts:** truncating at the mark was rejected: after a power loss the mark is old, and acknowledged frames follow
  it. Snapshots, runs and copies are deleted when their sync fails, and a certificate journal with a hole is read up to that
  hole, so they needed no change.
- **Cost:** a start after a power loss rewrites up to one segment. On a full copy-on-write file system that write could fail,
  and the start with it; this was not tried.
- **Tests:** `DiskFailureTest.frameOfAFailedSyncSurvivesARestartAndALaterPowerLoss` and
  `mirrorKeepsTheFrameOfAFailedSyncThatItReportsAfterARestart`. The ext4 case starts with all 100,000 events.
