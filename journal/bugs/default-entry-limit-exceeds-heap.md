# The default limit on entries did not fit the heap

**Found by** a model that measured the coordinator's memory: 4 million distinct keys of 127 bytes ran out of memory at 4 GiB, and fitted in 6 GiB.

**How it showed.** With long keys, a coordinator with 256 MiB exited with `OutOfMemoryError`. All replicas apply the same entries, so they would exit together.

**Cause.** The default was 4 million on every machine, while the heap is 60% of its memory.

**Fix.** The default is one entry for each 1,600 bytes of the heap, up to 4 million. The factor comes from that measurement, which was not repeated. An explicit limit is taken as given,
because keys that sites share need about a sixteenth of that.

**Cost.** A machine of 4 GB gets 1.6 million entries, and reaches `state_limit` earlier. The leader's limit applies, so the replicas need equal heaps.

**Test.** `CoordinatorSettingsTest`. The process with 256 MiB keeps running.
