# Recent certificates exhausted a site's heap, also at each restart

- **Found by:** a model testing 0.5.0.
- **Symptom:** eight rankings with k = 10,000 ended a site with a heap of 512 MB after 70 s, at 4% of the entry limit. Each restart ended the same way.
- **Cause:** each ranking kept 32 certificates or a million entries, and a start rebuilt them from journals that it held in memory all at once. The entries themselves were limited only by the coordinators' heap.
- **Fix:** all histories share one part of the heap, and derive dropped certificates from their reports. Journals are read one record at a time. The entries have a share too, beyond which the largest
  rankings are at `state_limit` ([the budget](../heap-budget.md)).
- **Cost:** a rewind can derive up to 15 certificates of each large ranking on the writer thread. A site tracks one entry for each KiB of its heap. A backlog has a new flag, which old data lacks.
- **Tests:** `CertificateHistoryTest`, `SiteHeapTest` and `SharedLimitTest`.
