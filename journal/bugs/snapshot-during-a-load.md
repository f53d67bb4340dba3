# A replica stopped applying entries after two snapshots in a row

**Found by** the [run of routine events](../routine-events.md) on 400 real sites, at its sixth fault.

**Symptom.** A restarted replica never logged that it had caught up. Its log was complete, so it won the next election, but it never became ready. Its
heartbeats prevented another election, and no replica served an answer in the two minutes until the run ended.

**Cause.** Ratis marks an installed snapshot with one flag, and clears it when the load ends. A second snapshot that is installed during that load is
never loaded, but the log is purged up to it. The replica then waits for an entry that no longer exists. A cold JVM loads for a second or more, and a leader
under load takes a snapshot and purges its log every few seconds.

The test reproduces that race: without the fix, Ratis's thread spins on the missing entry. That it was the run's cause is inferred: the run has no thread dump, and Ratis logs the wait only at debug level. Eight repetitions
of the fault on modelled sites did not reproduce it. The wrong guesses were a deadlock of the recycled rows, the warm-up, and the fence's renewal.

**Fix.** `AppendGuard` holds a snapshot's last chunk until the previous snapshot is loaded.

Any other cause of a stalled replica had the same effect, because `ProgressWatchdog` expected no progress while no leader was known, and an elected replica that is
not ready counts as none. A replica is now always expected to apply its own commit index. It [does not lead](../elections-and-backlog.md) meanwhile, and exits after 60 s.

**Test.** `SnapshotTransferTest.followerLoadsASnapshotThatArrivesWhileItLoadsThePreviousOne`, and `StalledReplicaTest`.
