# Cold keys on disk

## Problem

New keys never stop arriving, counts must stay exact, and memory is limited. Ingest cannot read the disk, yet lowering
the border must find every key above it. A cut can be held while keys move to disk.

## Storage library or sorted runs

RocksDB 11.8.1 with its `UInt64AddOperator`, no write-ahead log, no compression, batches of 4,000, 28 million distinct
keys of 64 bytes, one run each on a busy VM. The program is in commit 7cfc916.

| Store | CPU µs a key | Keys/s | Bytes written a key |
|---|---|---|---|
| RocksDB, level compaction | 7.4 | 252,000 | 282 |
| RocksDB, universal compaction | 7.1 | 243,000 | 243 |
| **Own runs**: the whole site with HTTP and log, at 50% single-use keys, up to 207 million | 2.4 | 570,000 | 300 |

A RocksDB lookup took 83 to 89 µs. Ingesting sorted files would be faster than its write path and was not tried: the
sort and the merge would then be ours anyway. It also brings a 92 MB jar and its own threads, and cannot run on the
simulated disk.

The runs are sorted by hash, not by key. Index pages are already in hash order, so a spill sorts one page at a time and
needs no memory of its own. The cost is that keys get no prefix compression.

## What moves

Evicting single keys means compacting the arena and renumbering the ids that the log uses, without a pause. Freezing the
whole table avoids both. The cost is that recurring keys are logged and written again after every spill.

The new table retains the keys with the largest totals, and those that grew the most. Totals alone would evict a newly
hot key at every spill, until its count on disk raised the bound past the border.

## The bound

| Option | Verdict |
|---|---|
| **The sum of each run's largest count** | Chosen. No memory, and it is about the count at rank 4,096, far below the border. |
| A sketch of upper bounds by hash | Fixed memory, but its cells only rise as keys collide. Not built. |
| A Bloom filter for each run | Memory grows with the keys: 200 MB at 200 million. Not built. |

A run entry keeps how much of its count followed the held cut, with that cut's watermark. Any later cut includes all of
it, so merging needs no other state.

Prefetching records and counts in the spill cut the time that a saturated writer waited for memory from 2.5-2.7 s to
1.0-1.3 s a spill.

## The stall at a spill

At saturation the new table filled its quarter of the memory long before the run was written. A profile of the spill
showed page-cache writes and cache misses, with no large waste. Spilling earlier would shrink the table for every site.
Instead the new table may take 15% of the free memory at once, and up to 90% as the run progresses (07e28ca).

`benchmarks/ingest --single-use 50 --warmup 0.5 --seconds 20 keys:4000:8`, alternating, three runs. The newer version also
has the lookup changes of [the count table](count-table.md).

| | Events/s | p99, ms | Slowest ack, ms | 429s | Restart, s |
|---|---|---|---|---|---|
| 628fbd0 | 1.05-1.12 M | 69-73 | 2,740-3,590 | 16-24 | 2.6-4.7 |
| Paced | 1.11-1.16 M | 161-167 | 269-284 | 0 | 6.4-7.1 |

The p99 is the price: many batches wait a little. The restarts probably differ because the old runs ended just after a
stall, with the spill finished, and the paced ones inside a spill. That was not checked.

## Flat traffic

The first version assumed that a scan of all cold keys would be rare, because it leaves a tight bound. With nothing but
single-use keys the bound equals the k-th count, and every query scanned.

| Version | Ingest, 256 MiB limit, only single-use keys |
|---|---|
| Scan for each query | 12,000 events/s and falling, at 1.6 million keys |
| Keep the scan's result for its cut, with twice the keys asked for | 100,000 to 450,000 while the cut is held, then about 10,000 once cuts advance |
| **Also pause the protocol between repeated scans** | About 450,000 up to 12 million keys |

Acknowledgements still wait for each scan. Moving it to another thread needs a query that can answer later, which the
protocol does not have, and such traffic has no provable ranking anyway.

## Producers

Forgetting a producer lets a late retry of its first batch count again. A filter of forgotten ids would refuse some new
producers, and more as it fills. Idle producers and sources therefore move to runs of their own, at about 30 bytes plus
the name.

The single bound did not last: see [costs that grow with age](costs-that-grow-with-age.md). Later, scans moved off the writer thread, and the pause between them went: see [window storage](window-storage.md).

## Rules in release 0.5

A key's count is its count in the table plus its counts in the runs. Ingest never reads a run. Each run lists the hashes of its
largest counts, one for 1,024 entries, and one bound on all others (`LargeCounts`). Their sums bound each key's count on disk, so a tick looks up only
the keys that can exceed the border or their own offsets. Cold counts are cached, and after a spill only the new run is read.

If the bounds are too high, the query returns the keys above them, and a `KeyScan` reads all runs in the background. That takes flat traffic,
or runs of a release before 0.5.0. In a flood of single-use keys no scan can prove the last ranks while cuts advance. The popular keys are
still reported in every tick, and the scan is repeated only when the runs have doubled or the flood has ended.
`edgetopk_site_cold_lookups_total` and `edgetopk_site_cold_scans_total` count both.
