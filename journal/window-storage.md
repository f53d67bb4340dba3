# Storing windows and many rankings

## Problem

The store had one count for each key, which only grew. A window must take counts away again, exactly, for any key, also
after the key has moved to disk. Six rankings must share one log write, and a cut must stay readable while it is held.
Queries ran on the writer thread: raising k with 9.7 million cold keys delayed acknowledgements by 3.7 s, and a flood of
single-use keys by 10 s.

## Two ways to sum a window

Both keep a sparse list of (id, amount) for each pane. They differ in what is summed.

- **Counters:** one for every key. A pane is added as it fills, and subtracted when it expires.
- **Large keys:** only each pane's 4,096 largest are summed. The rest have a bound, and are looked up on demand.

`PaneBenchmark`, in the commit "Compare two ways to sum a window's panes": Zipf 0.9 over 5 million keys, 30 panes, thread CPU
time, three runs on a VM at a load of about 50 on 32 cores. The border is the count at rank 400.

| Window, events/s | Panes, both ways | Counters | Large keys | Bound / border | Lookups for a query |
|---|---|---|---|---|---|
| 5 min, 200,000 | 34-36 ns, 46 MB | 34-37 ns, 10 MB | 35-38 ns, 13 MB | 0.13 | 0 |
| 1 min, 200,000 | 36-45 ns, 12 MB | 43-51 ns, 10 MB | 65-79 ns, 13 MB | 0.14 | 0 |
| 1 min, 10,000 | 36-41 ns, 1 MB | 60-72 ns, 10 MB | 782-929 ns, 13 MB | 0.42 | 334 |

I expected the large keys to save most of the memory. They save none: the open pane needs a counter for every key anyway,
and with 16-bit counters that is the same array. A hash table for the open pane would help the last row, and was not tried.
The bound also gets worse as traffic falls, where counters stay exact.

Counters alone do not bound memory, because an hour has 72 million single-use keys. **So memory uses counters, and the disk
uses the bound:** a spill writes one run for each ranking, whose entries list (pane, count), and a run is dropped whole when
its newest pane expires. That is the existing spill with one more dimension, and a ranking over all time is one pane.

Options that were only estimated:

| Option | Why not |
|---|---|
| A table and a run for each pane | A 10 s pane has 770,000 keys, so each 5-minute ranking would log and write 11 MB/s |
| A dictionary for each ranking | Four of the six rankings have the same keys: four lookups and four copies of each key |
| One run for all rankings | A 7-day window would keep the client addresses of a 5-minute one, and a deletion would rewrite it |

## The deltas are the state

The lists are immutable, and the counters are only a cache that the reader owns. So sealing a cut and capturing a snapshot
copy references, and a mirror has no counters at all. The price is CPU at saturation, where the old store sealed rarely:
sorting, merging and summing the lists take about 85 ns an event (19% of a profile), against about 57 for an increment.

`benchmarks/ingest` on an idle 32-core VM, d948698 against 0c776cd, alternating, three runs each, two benchmarks at a time.
The newer version also parses records, which accounts for 13 to 53 ns an event on the HTTP thread.

| Scenario | d948698 | 0c776cd |
|---|---|---|
| Saturated: million events per CPU-second | 2.85, 2.75, 2.89 | 1.86, 2.21, 2.11 |
| Saturated: million events/s | 3.92, 3.81, 3.95 | 3.02, 3.81, 3.46 |
| 200,000 events/s: cores | 0.22, 0.19, 0.17 | 0.30, 0.24, 0.20 |
| 200,000 events/s: ack p99.9, ms | 22, 20, 49 | 11, 9, 12 |
| Saturated, 10% single-use: million events per CPU-second | 1.60, 1.95, 2.02 | 1.15, 1.52, 1.56 |
| The same: disk bytes written an event | 34, 31, 34 | 35, 33, 32 |

Acknowledgements have a shorter tail, but the first scenario lost a quarter of its rate. **More than half of that is the JIT
compiler**, which in the first 25 s of load took 0.30 core against 0.13, and later 0.02. Two consecutive saturated phases of
14 s separate it. All versions ran at the same time, on a VM at a load of about 45; where there are two figures, twice.

| Version | First phase, million events per CPU-second | Second phase |
|---|---|---|
| d948698 | 2.21, 2.25 | 2.50, 2.53 |
| Deltas, with a fast path for one-byte entries | 1.71 | 2.26 |
| **Also:** no per-record pass for plain batches, shorter loops to merge and sum, and 128 deltas a merge instead of 32 | 1.73, 1.72 | 2.34, 2.31 |
| Also `dontinline` for the lookup, the sort and the store's methods; not kept | 1.76 | 2.41 |

Warm, one ranking is 6 to 9% below d948698, and about a third of that is on the HTTP thread. I expected more from the shorter
paths: their 2% is within the noise, and they were not measured one by one. What remains is the work that deltas add: the
background merges, the reader's sums and their garbage.

## Queries that would need a scan

A query that the bound cannot answer returns the keys above the bound at once, and starts a scan in the background. The
scan takes a new view of the tables for each range of hashes. Holding one view would keep a frozen table's memory from
being reused for as long as the scan lasts, and so stall ingest after all.

The scan's result serves later cuts while fewer than 8,192 keys have grown. Without that, a site whose flood has ended but
whose popular keys go on would never be exact again: each cut would be replaced before its scan finished.

What went wrong:

- A query with a large limit looked up 100,000 keys one at a time, for over 10 s once runs were compressed. A query now reads
  at most 32,768 blocks and then raises its bound, and blocks have 4 KiB instead of 16.
- The number of retained keys used to follow the size of query results. A fixed 16,384 would move finished video segments
  to disk, where one of them lifts the bound above the border. Keys within a factor of 8 of the top are now retained too.

### Acknowledgements during scans

`QueryStallBenchmark`, a real site at 200,000 events/s on an idle VM, 0c776cd, one run each, beside the store benchmark.

| Case | d948698 | p50, p99, p99.9, slowest ack, ms | Cores |
|---|---|---|---|
| k raised to 10,000, about 10 million cold keys | A stall of 3.7 s | 2.1, 120, 174, 188 | 1.29 |
| 90% single-use keys, 50 popular ones | A stall of 10 s | 1.9, 17, 90, 158 | 0.81 |

**The goal of 50 ms at p99.9 is missed.** No query runs on the writer any more, but the serial collector stops it. With
k = 10,000 the heap holds about 75 MB, and on a loaded VM full collections took 235 and 248 ms, and young ones up to 48 ms.
The cause in the flood was not isolated. In the flood `/prefix` had the popular keys and a current site in 357 of 437
samples, and in 418 of 429 in another run.

G1 with a pause goal of 10 ms was tried once, on an overloaded VM: it committed 30 GB of heap, so it was dropped before its
pauses could be judged. What is left to try is fewer objects for each tracked key, or G1 with a bounded heap.

## Six rankings

`benchmarks/store`: objects over all time, 5 minutes and 1 hour, bytes over 1 hour, clients and errors over 5 minutes;
200,000 events/s with 10% single-use keys, a limit of 2 GiB, without HTTP and parsing. One run each, up to just past the first spill.

| Version | VM | Cores before the spill; on average | Commit p99 before; around the spill | Peak resident | Recovery |
|---|---|---|---|---|---|
| 0c776cd: one thread spills, at 3/4 of the memory | Idle | 0.27-0.32; 0.42 | 8-10 ms once warm; 3.5 s | 2.04 GB | 2.7 s |
| d583ea7: two threads, at 2/3 | Load of 100 to 370 | 0.29-0.45; 0.52 | 103-143 ms once warm; 94 ms | 1.89 GB | 6.0 s |

The first spill took about 40 s of CPU, and the next table filled sooner than that. The two changes were not measured apart.
Each ranking by object wrote about 0.7 GB for 4.5 minutes, which is about 10 GB for an hour's window.

## Compressing runs

Bytes for each entry, and thread CPU for each key, in blocks of 16 KiB, on a loaded VM.

| Codec | Random hex keys: bytes, compress, expand | URL-like keys |
|---|---|---|
| None | 71 | 65 |
| DEFLATE, Huffman only | 45, 540-740 ns, 250-285 ns | 41, 500 ns, 220 ns |
| **DEFLATE, level 1** | 41, 970 ns, 285 ns | 13, 350 ns, 114 ns |
| zstd, level 1 | 36, 250 ns, 97 ns | 11, 150 ns, 84 ns |

zstd is better in every column, but its native library does not load from a `noexec` temporary directory, and a site must
always be able to read its own files. Compressing every merge was probably a mistake. A real site with six rankings and a limit of 1 GiB
rose from 0.7 to 2 cores after five minutes while its files shrank from 6.1 to 2.8 GB, which fits the first merges; it was not
profiled. Now a window's runs are merged only beyond 64 of them, and only a merge of eight spills or more is compressed.
The same run then stayed between 0.48 and 1.18 cores in 30 s samples, 0.76 on average, with 1,007 MiB resident and 5.3 GB on
disk after 390 s, on a VM at a load of 44 to 138. Ack p99 was 46 ms, the longest delay 1.84 s, and a restart took 6 s. All
1,613 versions matched the oracle.

## Offsets and merges

A source kept 4,096 ranges and skipped any record below them. Refusing such a record would lose it too, because shippers
drop a refused batch. Refusing the batch that adds one more gap would stop a source with permanent gaps for good. The lowest
ranges now become a sender of their own, which the existing eviction moves to disk, at about 10 bytes a gap.

A merge of a retired site stages its counts in a pane that no cut includes. It therefore needs no staging file, no second
path to the mirrors and no new recovery step. Adding the counts directly would count them twice until the certificate named
the merged log, and holding the cut meanwhile would leave the site stale for good if the command were never run again.

Windows were at first not merged, on the guess that the events would soon leave. But a window can be 7 days long. Pane names are whole
seconds, so a merged pane takes the name of its time plus the attempt's number, and expiry, spills and runs need no change. A second
dimension beside the pane would have changed every entry of a run. The price is a limit of 999 attempts for each receiving site.


## Rules in release 0.5

| Case | Rule |
|---|---|
| A ranking is adopted | The registration record names its first position. A batch that was parsed without it is refused, and projected again |
| An event is late | It adds to its own pane. Before the window's logged start, it is counted as too old |
| An event has no time, or a future one | It gets the batch's `time_ms`: the event clock, but never before a window's start |
| The site has no leader | After 10 s `WindowExpiry` moves the windows by the monotonic clock, 10 s late. Periods that await a final answer stay. With a leader, the protocol passes the earlier of the leader's and the site's start |
| A batch would take a ranking's total past 2^60 | That ranking leaves it out, the reply says so, and ingest goes on. A ranking over all time stops for good. A window is blocked until the batch's time has left it |
| A window has added 2^60 in all | Its progress, the time axis of the estimates, restarts at its total |

A spill is also how keys leave the dictionary. One runs when a quarter of the keys are in no ranking any more, and after a
ranking is deleted. A window's run is deleted whole, with the first snapshot after its newest pane has expired. Log
segments with a deleted ranking's keys are kept for a lagging or absent mirror for 20 s; after that it needs a full copy. While a group waits for a
mirror, the runs of a deleted ranking are emptied, and after 20 s the group is counted, so that its keys can leave the log and the snapshot.
The site then reports nothing until a mirror confirms that group.

A snapshot is written when the events in the log take half its size, and at least 16 MiB, and after each spill. It replaces
the earlier snapshot and log segments. If a clock has gone back, it ends with the highest time of any batch.

A *section* is a length, a stored length, and a zstd frame of level 1 or, if that gains nothing, the bytes. A process that cannot load
the native library, as with a `noexec` `java.io.tmpdir`, logs a warning, stores the bytes, and reads frames with a decoder in Java.

A run is sorted by a 32-bit komihash of the key, whose seed is random for each log, then by key. A block has 32 KiB of entries, as sections:
the hashes and lengths, the keys, and the counts. An index page follows each 256 blocks, and the file ends with an index of the pages and the large
counts, so a lookup reads one page and one block. A run is merged with all newer ones when they have 2.5 times its entries, also while older
ones are being merged, and in a sliding window only if it has over 64 runs and they span at most an eighth of it.

Rankings share a spill's file if one has all of its keys and each other over half of them, as those with one key and filter do. A key's counts
are then pairs of an index and an amount, and each ranking's reference maps its indexes to panes. The file is
deleted with its last run. If the ranking with all keys is deleted, each run with fewer is copied out.
