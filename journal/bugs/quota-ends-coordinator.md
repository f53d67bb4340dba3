# A disk quota ended a coordinator (partly open)

**Found by** a model that listed the known ways to break the promises.

**How it showed.** With a limit on file size in place of a quota, the replica exited at a write of its log, where on a full disk it waits.

**Cause.** The free space does not show a quota, and Ratis does not recover from a failed write.

**Fix.** `QuotaProbe` writes and deletes 64 MiB at the start and once a minute. While that fails, the replica is suspended as on a full disk. That finds a quota
which the history fills.

**Open.** A quota that fills within the minute still ends the process, and loses nothing. Java cannot reserve space without writing it, so a probe before each
write would multiply the log's traffic, and would still race with other writers.

**Cost.** 64 MiB a minute through the page cache, without a sync.

**Test.** `QuotaProbeTest`. A process that started under the limit waited, and resumed once it was lifted.
