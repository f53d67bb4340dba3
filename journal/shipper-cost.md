# What the edge pays for a log line

## Problem

At 200,000 combined lines a second, `ship --follow` and the site together should take 0.22 core. The shipper parsed each
line and the site parsed the keys again. Now the shipper sends whole lines, 34 MB/s, and only the site parses. Its floor is
two copies in the kernel and one pass for line feeds: an estimated 0.02 to 0.03 core.

## Old and new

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

## Tried in the shipper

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

## Peers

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
