# A follower exited during a slow snapshot transfer

- **Found by:** a model testing the fixes of partial link faults.
- **Symptom:** with 16 MB at 2 Mbit/s, the follower exited after 60 s with 10 to 12 MB received. A restart discards them.
- **Cause:** `ProgressWatchdog` counted only applied entries as progress.
- **Fix:** a new maximum of the received bytes is progress too. Any growth would not do, since a transfer that keeps starting again would never end.
- **Cost:** one listing of the installation directory in each round of probes.
- **Test:** `ProgressWatchdogTest.snapshotTransferIsProgressUnlessItOnlyStartsAgain`.
