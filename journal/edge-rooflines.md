# The edge against its rooflines

## Against d948698

7b2971b alternated with d948698, three times each, on a 32-core AMD EPYC VM with nothing else. Each run had six benchmarks side by side on
four to seven cores each, and five for d948698, which has one ranking. [The figures of 0.4](performance-of-0.4.md#at-the-edge) have the commands.
Every ranking was exact.

| Measure | d948698 | 7b2971b | Target |
|---|---|---|---|
| Cores, `default` | 0.271, 0.268, 0.312 | 0.217, 0.234, 0.234 | 0.22 |
| Cores, 10% single-use keys | 0.336, 0.328, 0.354 | 0.319, 0.270, 0.292 | 0.35 |
| Cores, six rankings | | 0.649, 0.686, 0.682 | 0.8 |
| `ship`, combined, million lines a CPU-second | 1.21, 1.18, 0.96 | 1.50, 1.81, 1.63 | 3 |
| `ship`, JSON | 0.72, 0.72, 0.62 | 2.47, 2.38, 2.29 | 1.5 |
| `Producer` | 3.22, 3.39, 3.00 | 3.79, 3.31, 3.25 | |
| Site, keys, million events a CPU-second | 3.01, 3.16, 2.57 | 3.18, 2.84, 2.52 | 4.7 |
| Site, NDJSON | 1.19, 1.22, 1.06 | 1.27, 1.40, 1.36 | 2 |
| Site, gzip | 1.59, 1.49, 1.50 | 1.42, 1.54, 1.42 | 2 |
| Site, a connection for each batch | 2.08, 2.07, 1.76 | 1.90, 1.88, 1.58 | 2.5 |
| Site, batches of 10 on 256 connections | 0.288, 0.285, 0.233 | 0.222, 0.203, 0.172 | |
| Site, batches of 10 on one connection | 0.049, 0.054, 0.047 | 0.038, 0.045, 0.039 | |

So the edge's cost fell by 14%, not by half. The targets came from a slower machine, on which d948698 took 0.47 core. The saturated site
is no faster than d948698 but for NDJSON, and small requests cost 26 to 40% more. The 0.91 core of six rankings in
[the previous table](shipper-cost.md#all-of-03) had half the warm-up, so 0.68 is not all a gain.

On a busy machine, `benchmarks/ingest --single-use 10 --warmup 1 --seconds 60 keys:4000:8` alternated the same versions. The bytes written
for an event fell from 41.5, 40.3 and 39.1 to 19.4, 18.1 and 21.6. The million events a CPU-second fell too, from 1.84, 1.90 and 2.26
to 1.41, 1.50 and 1.50; the new version compresses keys. An hour of the store alone, in batches of 2,000, wrote 22.3, 23.5, 31.0 and 23.5
bytes an event in its quarters.

## The misses

Shares are from async-profiler on a busy machine.

| Miss | Measured | Floor | Where the rest is |
|---|---|---|---|
| `default` | 1,170 ns a line | [390](shipper-cost.md#the-distance-to-the-roofline) | It is 6% above the target, which one run met. In the first minute the compilers take 16% of the site and over 19% of `ship` |
| Keys | 352 ns an event | 110 in memory; the target is 213 | The HTTP thread takes 111, and key lookups 37%, or 130. Those two exceed the target. A lookup is three cache misses, in a table that grows and is read by other threads |
| gzip | 702 | 110, and 315 for zlib; the target is 500 | The site would have to do everything else in 185 ns. zstd takes [a quarter](record-parser.md) of zlib's time |
| NDJSON | 735 | 110, and 130 to 180 for Jackson's tokens | The HTTP thread takes 439. [A parser of our own](record-parser.md) reached 1.8 million, and was removed |
| A connection for each batch | 532 | 160 | 352 as for keys, and 0.36 ms a batch for the connection, an unshared sync and the wake-ups |
| Batches of 10, one connection | 256 µs a request | 100 to 108 | The floor is a C thread that reads a socket, writes 100 bytes, syncs and replies. Half of the site's time is in the kernel. The 19,000 events a CPU-second of `benchmarks/interfaces` are a new site's first 15,000 requests |
| `ship`, combined | 6.1 s for 10 million lines | 1.1 for copies and line feeds; the target is 3.3 | The start takes 1.1. A file has only 400 batches, so their code runs interpreted or is being compiled |
| Bytes written | 25 an event | About 20 without merges of runs | 3 are the zeros ahead of small frames. Merges rewrite the cold keys |
| Ack p99.9 during scans | 146 and 387 ms | 11 when steady | Full collections. See below |

## Each change alone

The same VM, with each pair alternating three times, beside the floods below. The runs without a change had up to a quarter more load beside
them, so small differences mean nothing.

| Change | Measure | Without | With |
|---|---|---|---|
| 79b148f Add deltas one segment at a time | Median query of a ranking in a tick, six rankings, ms | 11.1, 10.2, 10.2 | 5.8, 5.2, 5.3 |
| 863f097 One sync for all window starts | Commit p99, 32 rankings, ms | 31.0, 29.1, 33.1 | 15.7, 23.2, 17.4 |
| | Median query, which now all start together | 3.4, 3.5, 3.3 | 6.2, 8.8, 6.9 |
| 7cfc641 CBOR and overlap in `merge` | Seconds, 2 million events with keys of 200 bytes, in tmpfs | 10.1, 8.9, 8.2 | 5.8, 6.0, 5.9 |
| | Six rankings, 11.5 million events, on a busy machine | 28.2, 31.5, 35.7 | 24.7, 27.5, 21.2 |
| 62c1adc A young generation of up to 32 MB | Thousand events a CPU-second, `keys:10:256` | 152, 161, 166 | 208, 206, 230 |
| | Resident MB | 666, 666, 664 | 688, 683, 688 |
| 9e9730b Two compiler threads for `ship` | CPU-seconds for a file, twice on a busy machine | 5.0, 6.2 | 4.8, 4.6 |

`merge` is still the slowest interface. Four of the six rankings have the same keys, and it sends them again for each ranking and pane.

## A flood at one site

`QueryStallBenchmark FLOOD` had acknowledgements wait for seconds, and the site was stale most of the time. There were four causes:

- Each count of a certificate was one query, and the fair lock gave a running scan a step between any two. A certificate waited for the whole scan.
- The cache of cold counts held 60,000 keys. With more tracked keys, each was evicted before its next use.
- A scan kept four copies of 200,000 tied keys that no later cut could use.
- Selecting 350,000 of six million tied keys in a `TreeSet` took 18 s. Sorting took 7 s, in one run each.

Each row adds one change, and alternated with the row before it.

| Version | Ack p99.9, ms | Samples of about 435 with a current prefix | Resident MB |
|---|---|---|---|
| Before | 1,162, 1,381, 1,317 | 73, 62, 63 | 1,661, 1,585, 1,597 |
| 90e8449 One query, and a cache for all its keys | 371, 299, 552 | 57, 81, 230 | 1,371, 1,392, 1,368 |
| c18e427 No ties in scans | 332, 259, 413 | 70, 89, 74 | 1,442, 1,280, 1,432 |
| 70760fc Sorting | 245, 203, 209 | 92, 107, 378 | 1,353, 1,292, 1,103 |
| 1a17a00 Lookups in the order of the runs | 384, 449, 491 | 129, 121, 109 | 1,423, 1,402, 1,444 |
| 62c1adc The young generation | 130, 472, 303 | 406, 147, 307 | 1,128, 1,450, 1,299 |
| 7b2971b No keys of a covered tie | 499, 278, 387 | 186, 222, 90 | 1,509, 1,231, 1,375 |

Only the first change's gain is clearly larger than the spread, and the ordered lookups made the pauses longer, for a reason that I did not isolate.
They cut the lookups after a spill from 10 s for 83,000 keys to 2.6 s for 202,000, in one run each.

The spread has two modes. If few keys with a count of 1 become dormant before the first spill, the prefix is current in 9 of 10 samples.
Otherwise up to 290,000 do, `LargeKeyFinder` reloads them all in every tick for 1 to 2 s, and the heap is that much larger. The remedy is in
the protocol, which should not make ties at the border dormant. It was not built.

## What did not work

| Attempt | Result |
|---|---|
| Varints without branches on their length | I blamed mispredictions for the time of a cut's first query, but it was cache misses: 300,000 events took 22 to 33 ms against 15 to 18. Dense merges without weights took 1.7 to 2.4 times as long. On top of 79b148f it saved a third, but only with weights |
| G1 with a pause goal of 15 ms | The flood's p99.9 was 36 and 40 ms, which meets the target, but the site took 2.2 and 3.6 GB. G1 grew the heap in all three configurations. A fixed `-Xmx` was not tried, because the heap that a site needs depends on its rankings |
| Copying a producer's recent batches as an array, and one pattern for all binary signatures | They were a third of a small request's allocation, and gained nothing: 159 to 182 thousand events a CPU-second against 153 to 171 |
| `ship` without tiered compilation | 5.4 and 5.7 CPU-seconds for a file, against 5.0 and 6.2 |
| `ship` with higher thresholds for the second tier | 4.3 and 4.4 against 4.6 and 4.8. Not taken: it delays the TLS intrinsics, which was not measured |
