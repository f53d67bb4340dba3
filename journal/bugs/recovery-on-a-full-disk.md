# A start on a full copy-on-write disk failed, and a deleted reserve ended the site

- **Found by:** models reading the site's storage. Both were shown on the simulated disk only.
- **Symptom:** recovery threw `No space left on device` although the reserve was whole. A site whose `reserve` file had been deleted threw when it
  next needed it.
- **Cause:** recovery rewrote the whole tail of the last segment before any space was released. `DiskReserve` remembered its size instead of reading
  it.
- **Fix:** recovery rewrites only frames, and releases the reserve for them. If that is not enough, the site waits for space and recovers then. The
  reserve reads its size at each use.
- **Tests:** `DiskFailureTest.recoveryRewritesAnUnsyncedFrameOnAFullCopyOnWriteDisk` and `deletedReserveIsRestored`,
  `DiskSpaceGateTest.recoveryThatNeedsSpaceIsRepeatedLater`.
