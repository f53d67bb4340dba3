# `dedup=body` forgot recent bodies when other senders filled the table

- **Found by:** a model testing 0.5.0.
- **Symptom:** after 100,000 new sources, 1,008 of 2,000 retried bodies counted twice.
- **Cause:** the fingerprints are the recent batches of 1,024 internal producers. A producer that moves to disk keeps only its last batch, which is enough for one that has sequences.
- **Fix:** those internal producers keep all their batches on disk.
- **Cost:** up to 1 MB in a run of senders.
- **Test:** `DeduplicationTest.recentBodiesAreRecognizedAfterOtherSendersHaveMovedThemToDisk`.
