# A coordinator could exit when it took its first snapshot

**Found by** the promise check, once, at a load average of 250.

**Symptom.** A new cluster's replica exited with a `NullPointerException` in Ratis's `updateLatestSnapshot`.

**Cause.** Without a snapshot, each `getLatestSnapshot` searches the directory and passes its result on, even null. That fails if another
thread has published the first snapshot meanwhile. The race is old, but the fix for restored replicas made every poll of the role ask for
the log's last entry, which read the snapshot.

**Fix.** `SnapshotStore` ignores null, and the last entry is taken from the snapshot only if the log is empty.

**Cost.** None.

**Test.** `SnapshotStoreTest`, which makes the two calls in the order of the race.
