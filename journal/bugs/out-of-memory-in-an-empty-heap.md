# A site ran out of memory in a nearly empty heap

**Found by** `benchmarks/site --look-back`, once in seven runs.

**Symptom.** During a backfill the site exited with `OutOfMemoryError: Java heap space`, at 793 MB resident and a heap limit of 32 GB.
No saved event is lost that way, but the retained records get a gap.

**Cause.** zstd and gzip pin their arrays in native code. Before JDK 22, G1 cannot collect meanwhile, and an allocation that has waited for that three
times fails. A backfill decompresses on one thread while two others compress, and the small heap collects often. That run's log was gone, so this is
inferred: threads that only compress and allocate die in the same way within 2 s, with the options of a site or a coordinator.

**Fix.** Both options files raise the number of retries. JDK 25 refuses that option, so they also ignore unknown options, at the price that a
misspelled one in `EDGETOPK_JAVA_OPTS` goes unnoticed. Direct buffers would have fixed the store's compression, but not that of request bodies and
event streams. The other commands use collectors that survived the same load.

**Test.** `JvmOptionsTest`.
