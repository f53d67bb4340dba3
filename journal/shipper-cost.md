# What the edge pays for a log line

## Problem

At 200,000 combined lines a second, `ship --follow` and the site together should take 0.22 core. The shipper parsed each
line and the site parsed the keys again. Now the shipper sends whole lines, 34 MB/s, and only the site parses. Its floor is
two copies in the kernel and one pass for line feeds: an estimated 0.02 to 0.03 core.

## Release 0.2 against d948698

`benchmarks/edge --seed 4217`, alternately, three times each, on 32 cores with nothing else. The scenarios of one version
ran side by side, so the new version had three clusters running and the old one two.

| Cores | d948698 | New | New: `ship` | New: site |
|---|---|---|---|---|
| `default` only | 0.304, 0.337, 0.263 | 0.336, 0.245, 0.273 | 0.105, 0.083, 0.093 | 0.231, 0.161, 0.180 |
| 10% single-use keys, after 70 million lines | 0.309, none, 0.309 | none, 0.296, 0.316 | 0.110, 0.116 | 0.185, 0.201 |
| Six rankings, 10% single-use keys | | 0.786, 0.659, 0.615 | 0.107, 0.089, 0.092 | 0.678, 0.570, 0.524 |

The shipper's share halved, from 0.152 to 0.196, and the site's grew by nearly as much: the total is within the old range,
and the target is missed. The first and the last row were checked exact. A limit of 150 s ended two runs of the middle row
before their result, and the new version's other two before their check. The five-minute windows were not full, and had
not begun to expire.

## Tried for 0.2

One run each, side by side on a machine with a load average of 46 or more, so differences of 0.01 are noise.

| Change | Cores of `ship` | Verdict |
|---|---|---|
| None | 0.119 | |
| A body publisher with slices of 256 KiB instead of the JDK's 16 KiB copies | 0.115 | Removed. I expected half |
| That, and polls every 100 ms | 0.113 | Removed: it adds 70 ms of delay |
| That, and reads of 128 KiB | 0.106; in a second set 0.085 against 0.104 | Kept, without the other two |
| The HTTP client's tasks on the calling thread | 0.104 against 0.097 | Removed |
| No sync of the followed log | 0.085 against 0.097 | Not safe across a power loss |
| `HttpURLConnection` | 0.087 | Not taken: it has no timeout for a write, and would be a second HTTP stack |

The profile is flat. At 20 requests a second most of the JDK's HTTP client stays in the interpreter or in the first compiler
tier for minutes, and the compilers took 18%. Line feeds are counted a word at a time, 5% of the profile; that change was
not measured alone. A plain blocking socket with `sendfile` is the next step.

Shipping a file of 10 million lines took 10.4 and 10.9 CPU-seconds as combined lines, and 9.0 as JSON, with the start of the
JVM, at a load average of 49. That is 0.9 and 1.1 million lines for each, against targets of 3 and 1.5.

## Peers of 0.2

`benchmarks/peers` on 10 million lines with 2.3 million keys. The load average was 60 to 310, which slows all of them.
Every ranking was exact. edgetopk includes the shipper's start, the site and a coordinator. Valkey and ClickHouse get
batches that are already parsed and summed.

| Tool | Mode | Thousand lines for each CPU-second |
|---|---|---|
| edgetopk | Synced, live | 340, 362, 383 |
| Valkey 9.1.0 | Synced, live | 122, 132 |
| DuckDB 1.5.1 | Synced, live; one answer | 69, 72; 73, 77 |
| ClickHouse 18.16 | Not synced, live; one answer | 156, 163, 165; 534, 579, 586 |
| mawk | In memory, one answer | 345, 359, 382 |
| GoAccess 1.7 | In memory, one answer | 36, 38 |

edgetopk is 2.2 times the best peer that keeps a live ranking, and 2.8 times the best durable one. It only equals mawk, and
ClickHouse is faster if it is asked once. On 1 million lines, the start of three JVMs put edgetopk last but one.

## Each change of 0.3 alone

An idle 32-core AMD EPYC VM ran the pairs side by side, each on its own cores, alternately without and with the change, three
times. The build was 237dd68, and the command `benchmarks/edge --seed 77 --preload 5000000 --warm-up 20 --seconds 25`. A file
has 10 million combined lines.

| Change | Measure | Without | With |
|---|---|---|---|
| `HttpURLConnection`, on a thread that a timeout can abandon (3a6b299) | Cores of `ship` | 0.125, 0.121, 0.124 | 0.091, 0.093, 0.082 |
| | CPU-seconds for a file | 7.9, 8.3, 8.3 | 5.4, 5.5, 5.6 |
| A batch every 200 ms or 2 MiB, instead of every 50 ms (a4c7b6b) | Cores of 16 shippers and the site | 1.583 | 0.730, 0.698 |
| Wait for a full batch of 4 MiB instead of 2 MiB | Cores of both | 0.280, 0.272, 0.260 | 0.231, 0.227, 0.223 |
| | Median age of the oldest unsaved line | 48 to 52 ms | 108 to 109 ms |
| Thresholds of the first compiler tier ten times as high (beaec8c, reverted) | Cores of `ship` | 0.082, 0.079, 0.087 | 0.094, 0.092, 0.088 |
| | CPU-seconds for a file | 5.7, 5.5, 5.7 | 5.2, 5.1, 5.1 |

In three of the six runs with 16 shippers, the site answered 429 for its request memory, and the warnings displaced the
figure in the recorded output. The other rankings of followed logs were checked exact.

The thresholds save half a CPU-second once, and cost a follower 0.01 core for as long as it stays in the interpreter, which
is minutes. The revert's message says that they saved nothing: I had compared a run against a warm site with one against a cold site.

| Also tried, once each on a busy machine | CPU-seconds: 10 lines; a file | Verdict |
|---|---|---|
| No change | 1.8; 8.8 | |
| A class-data sharing archive for `ship` | 1.3; 7.9 | Not taken: a step on every edge server, to save a second once |
| Only the first compiler tier | 1.4; 9.1 | No gain, and the TLS intrinsics need the second tier |

`sendfile` was not built. It would send bytes other than those that were fingerprinted, if `copytruncate` came in between.

## All of 0.3

Commit 2d92a74 alternated with both releases, three times, with five clusters at a time on six or eight cores each:
`benchmarks/edge --seed 5309 --seconds 20`. These include the changes of the site's store up to that commit. The releases cost
more here than in the first table, where fewer clusters shared the machine.

| Cores of both | d948698 | 15f7ca6 | 2d92a74 | Target |
|---|---|---|---|---|
| `default` only | 0.598, 0.435, 0.456 | 0.422, 0.342, 0.344 | 0.252, 0.226, 0.229 | 0.22 |
| The same after 55 s of following instead of 15 | | | 0.247, 0.228, 0.213 | |
| 10% single-use keys, after 60 million lines | 0.368, 0.365, 0.436 | none, 0.311, 0.357 | 0.236 to 0.298 in six runs | 0.35 |
| Six rankings, 10% single-use keys | | 1.198, 1.167, 1.395 | 0.913, 0.906, 0.847 | 0.8 |

Every ranking of 2d92a74 was exact. A timeout of 135 s ended three single-use runs of the releases before their check.

| CPU-seconds of `ship` | d948698 | 15f7ca6 | 2d92a74 | Target |
|---|---|---|---|---|
| 10 million combined lines | 12.3, 10.4, 10.0 | 9.6, 9.0, 8.6 | 6.6, 6.1, 6.3 | 3.3 |
| 10 million JSON lines | 19.3, 19.4, 17.7 | 8.1, 8.2, 7.8 | 5.6, 5.3, 5.3 | 6.7 |
| 10 lines | 2.5, 2.4, 2.7 | 2.7, 2.7, 2.4 | 1.8, 1.7, 1.7 | |

In `benchmarks/peers`, 15f7ca6 had 422 to 459 thousand lines a CPU-second, and 2d92a74 has 511 to 534.
[The figures of 0.4](performance-of-0.4.md#peers) have the peers of the same runs.

## The distance to the roofline

At 200,000 lines a second, 0.01 core is 50 ns a line. The shares are from `perf` on a busy Xeon VM, with batches of 2 MiB.

| Stage | Floor, ns a line | Share of its process |
|---|---|---|
| `ship`: four copies of 172 bytes and a CRC; with the syncs, all of its kernel time | 85, estimated at 10 GB/s a pass | 45% |
| `ship`: counting line feeds | 23, measured in cache | 8% |
| `ship`: interpreter and compilers, for code that runs once a batch | 0 | 34% |
| Site: receiving, two copies | 35, estimated | 17% |
| Site: two CRCs, parsing, copying and hashing the key | 35, estimated, and 103 for the parser in cache | 30% |
| Site: counting and logging | 110, the in-memory roofline of `benchmarks/ingest` | 40%, of which nearly half is key lookups |

The floors add up to 390 ns, or 0.08 core, and the measured cost is three times that. No function exceeds 13% of the site.
A file misses its target by the start of the JVM, which alone is half of the budget, and by compilation: the compilers
took 38% of a run. With six rankings `ship` still takes 0.07 core, so that miss is the site's.

The worst of the other interfaces is one connection with batches of 10: 0.5 ms of the site's CPU time for each request. A third
is the kernel, for a sync and the wake-ups of two threads, and a third was still compilation. It is unchanged: a sync can be
shared only by requests that are in flight together.
