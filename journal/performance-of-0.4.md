# The figures of releases up to 0.4

The manual had these until 0.5 changed the protocol and the coordinator. Targets of that time are in brackets, and misses in bold.

## WAN cost

The production protocol runs on [simulated sites](../docs/internals/wan-benchmark.md), and every answer is checked. Bytes are per site, in
both directions, at the IP layer. Each figure is one run, on a seed that no tuning used. Simulated delays are 0.1 to 0.5 s shorter than real ones, and
more from empty.

```sh
benchmarks/wan six one regional drifting flash-crowd --seed 9501
benchmarks/wan six --sites 40 --seed 9501 --baselines --chart wan-cost.svg
```

| 400 sites | Bytes/s | Messages/s | Longest delay (2 s) |
|---|---|---|---|
| `six`: six rankings of CDN traffic, 80 to 300 ms, 1% loss | **423** (400) | **1.21** (1.15), with 0.017 rounds/s (0.02) | 1.94 s |
| `one`: `default` alone, in its third minute | **162** (100) | 1.06 | 1.74 s |
| `one-replica-down` | 162 (5 more than `one`) | 1.06 | 1.62 s |
| `from-empty`, first 30 s | **28 kB** in all (15) | 1.92 | 1.73 s |
| `create-five`, first 2 minutes | **219 kB** in all (150) | 2.98 | `default` 1.90 s; first proofs 2.6 to **7.0 s** (5) |
| `regional`: one stable ranking, an hour old, 80 ms | 46 (50) | 0.69 | 1.70 s |
| `drifting` | **70** (65) | 0.72 | 1.70 s |
| `flash-crowd` | 195 (215) | 0.71 | 1.73 s |

About 40 bytes/s of a stable ranking are headers, heartbeats and idle links. On real sockets the kernel counts 39.1 bytes/s of such overhead,
against 39.2 simulated (`benchmarks/kernel-counters 6 360`). The simulation omits a site's address announcements, 1.3 bytes/s. With UDP blocked, regional traffic costs twice as much.

### Against baselines

![Bytes per site per second of edgetopk and the baselines, with six rankings](wan-cost-of-0.4.svg)

The baselines use the product's coding and transport. Zero slack sends every watched count in every tick, for each ranking by itself. The floor
is an estimate for a protocol that knows the true order in advance. These runs have `--baselines --sites 40`, and the first seven
`--seconds 300`. Costs are multiples of edgetopk's, so **below 1 the baseline wins**.

| Scenario | Bytes/s | Floor | Zero slack costs | Best baseline costs |
|---|---|---|---|---|
| `regional` | 50 | 32 | 2.06 | 1.84, exact counts |
| `drifting` | 70 | 32 | 1.49 | 1.40, exact counts |
| `flash-crowd` | 223 | 69 | 1.20 | 1.09, exact counts |
| `window-1m-drifting` | 152 | 41 | **0.94** (1.15) | The same |
| `window-5m-drifting` | 121 | 35 | **1.00** (1.3) | The same |
| `window-1h-drifting` | 75 | 32 | **1.42** (1.7) | 1.35, exact counts |
| `bytes-1h-drifting` | 73 | 33 | 4.20 (1.5) | 3.46, exact counts |
| `six` | 430 | 123 | 1.77 | **1.23** (2), exact counts |
| `one` | 169 | 55 | 1.16 | **0.94**, exact counts |
| `one-window` | 413 | 72 | 1.04 | 1.00, exact counts |
| `four-windows` | 535, 1.30 times one (1.3) | 77 | 1.32 | **0.97**, increment streams |
| `rankings-32`, 12 sites | 2,509, within 1.84 s | 213 | 1.83 | **0.82** (2), increment streams |
| `from-empty` | 31 kB in all | 8 kB | **0.71** | The same |
| `create-five` | 232 kB in all | 28 kB | 1.30 | **0.94**, shared zero slack |
| `live-channels`, 50 sites, first minute | 1,152, 1.84 messages/s | 214 | **0.72** | The same |
| `failing-paths`, 6 sites | 99 (150 without headers) | 39 | 1.04 | **0.89**, exact counts |

Slack pays where the gaps between ranks exceed a tick's noise: in old counts, long windows and sums of bytes. In young counts and short
windows most ranked keys are reported exactly. Zero slack also gets its first watch list and the single-use keys free, which favors it from empty.

### Loss and lost sites

| Scenario | Sites | Result |
|---|---|---|
| `drifting-300ms-loss`: 1% loss | 40 | Within 1.61 s |
| `flash-crowd-300ms-loss` | 400 | Within 1.87 s |
| `drifting-300ms-loss-5`: 5% loss | 40 | **2.42 s** |
| `drifting-bursts-500ms`; `drifting-600ms-loss` | 40 | **2.84 s**; **2.29 s** |
| `flash-crowd-lost-1`, `-8`, `-40` | 400 | The current view within 1.98 s, at 0.96 to 1.01 times the bytes (1.3). The complete answer waits up to 94 s |
| `video-lost-1`, `-8` | 40 | The current view within 1.48 s, at the same bytes |

When the current view changes its scope, a stream gets it one commit after the 2 s. Another seed measured 2.03 s.

### Hard traffic

| Scenario | Result |
|---|---|
| `old-segments --only default`, 4 sites, 6 hours | Flat at 3,850 entries and 1,110 to 1,210 bytes/s a site. Up to **2.63 s** in five of twelve half-hours |
| The same on 100 sites, 1 hour | Flat at 1,930 entries a site. Up to **2.76 s**, in eleven of twelve 5-minute intervals. 24 hours and 400 sites are unmeasured |
| `flood-4`, `flood-8` | `default` within 1.71 s |
| `create-delete-50` | `default` within 1.67 s |
| `rankings-32 --sites 100 --entry-nanos 30 --seconds 60` | Within 1.93 s, at 2,535 bytes/s |

## Full scale

400 real sites of 0.4.0 at 200,000 events/s each, with `default` and an hourly ranking, on links of 80 to 300 ms with 1% loss. This is one run of 230 s, in which
all 2,749 versions matched a recount. [The journal](where-the-time-goes.md) has the method, and what each phase waits for.

| Phase | First events | Steady | A new hour | Its closing | The leader is killed | That replica returns |
|---|---|---|---|---|---|---|
| Longest delay (2 s) | **6.55 s** | 1.84 s | **2.75 s** | **2.41 s** | **2.64 s** | **2.34 s** |

The run with six rankings had 400 real sites at **15,000 events/s** each (200,000), on 20 VMs of 8 cores, with three coordinators of 8. Round trips are 80
to 300 ms, with 1% loss and 256 kbit/s a site. The traffic is `--workload cdn-crowd --records --batch-interval 100ms --seed 7411`: a drifting
catalogue, live video and 10% single-use keys. [Load testing](../docs/internals/load-testing.md#several-machines) has the steps. This is one run
of `64d0bfa`, in which all 16,925 versions matched a recount of 5.7 billion events. The VMs' speed varies up to twofold.
[The journal](upgrade-and-faults-at-scale.md) has the method's limits and the other runs.

| Seconds | Phase | Longest delay (2 s) | IP bytes/s a site | Messages/s (1.15) | Leader: cores (0.25), GB (1) |
|---|---|---|---|---|---|
| 0 to 120 | One ranking from empty on 0.2.0; every node is upgraded | 4.5 s | 690 to 1,940 | 1.5 to 2.8 | 0.5 to 1.5, 0.6 |
| 120 to 180 | [Five more](scheduler-at-scale.md#set-up) are created at once | `default` **3.1 s**; the new ones 3.8 to **11.9 s** (5) | **235 kB** in all (150) | 4.7 to 6.1 | 1.7 to 2.1, 2.1 |
| 180 to 360 | Six | **2.3 s** once in `heavy`, otherwise 1.91 s | From 1,398 down to **528** (400) | From 3.2 down to **2.0** | **0.8 to 1.3, 2.3** |
| 390 to 690 | A flash crowd at 1.6 times the load, with the faults below | | 620 to 1,410 | 1.2 to 3.8 | 1.1 to 1.8, 2.9 |

From 180 to 360 s the sites sent **10.4%** (10) more IP bytes than simulated ones. At 60,000 events/s, an earlier run of `eae4d26` settled at
**430 to 509 bytes/s** and 1.13 to **1.39** messages/s with six rankings, and took **188 bytes/s** (100) with one. Its recount was lost.

During the crowd 40 sites were cut off for 310 s, which blocked the complete answer of five rankings. These are the current views' delays,
as seen by pollers, which add up to 0.5 s.

| Fault | Longest delay in any ranking |
|---|---|
| Only the 40 lost sites | **2.05 s** (2) |
| The leader is killed; paused; killed, and returns with an empty disk | 3.2 s; 2.8 s; 3.6 s. The killed replicas served reads **5.6 and 4.0 s** (3) after their start |
| 20 sites lose power | Their machine took 21 s to open all 20 logs. The other sites stayed within 2.3 s |
| UDP is blocked for 40 sites at 300 ms | **2.6 s** (2) |
| Two sites' clocks step by an hour; a site is retired and merged | 1.93 s |
| The 40 sites return | Every ranking is live after **5.8 to 7.8 s** (3) |

| Other cases on real processes, one run each | Result |
|---|---|
| 10,000 reads/s beside 1,000 streams, 400 sites | p99 **35 ms** (30) |
| 4 or 8 rankings flooded with single-use keys, 2 sites | `default` within 1.68 s. The flooded ones say `link_limit` |
| 50 rankings created and deleted, 6 sites | `default` within 1.85 s |
| Live channels, 30 segments/s, 50 sites, after 150 s | **1.0 to 1.1** messages/s (1.0), 370 to 510 socket bytes/s (600) |
| Failing paths over 5 minutes, 6 sites at 60,000 events/s | 55 to 131 socket bytes/s (150) |
| An hour of `replay`, 30 segments/s, 18 sites on one busy machine | Flat at 70,000 entries. Within 2 s for 35 minutes, then up to **2.25 s** |

## Coordinator

Three replicas with 400 modelled sites on a busy machine (`benchmarks/coordinator`).

| Case | Result |
|---|---|
| 10,000 reads/s beside 1,000 streams | p99 17 to 22 ms (30) once warm; **262 to 486 ms** in the first 8 s |

With six rankings and 760,000 entries, on 24 cores without added latency or class archives
(`benchmarks/coordinator --dir DIR --cdn --reads 50 steady,steady,kill,steady,pause`, three runs). The gaps are those of `default`, and
include the time that one process takes to model all sites.

| Case | Result |
|---|---|
| The leader, in its second minute | **0.71 to 0.90 core** (0.25) and **1.0 to 1.2 GB** (1) at the peak |
| The leader is killed; paused | 1.87 to 1.99 s; 1.65 to **2.43 s** (2) between fresh answers |
| A restarted replica is ready | After **5.6 to 6.7 s** (3) |

Recovery with four real sites, six rankings and no added latency, on 8 cores (`benchmarks/failover --sites 4 SCENARIO...`, with `--cds` for
restarts). Cells are the
range of three runs. Leader faults are aimed at the end of a tick, which is the worst time.

| Case | Result |
|---|---|
| The leader is killed or paused | 1.45 to **2.42 s** (2) between fresh answers in any ranking |
| The same after a NAT has dropped all connections | 0.9 to **2.3 s** (2) |
| The same after a firewall has dropped only TCP | 1.33 to **2.61 s** (2), and once **5.45 s** in fifteen faults |
| Power returns to all sites | Live 4.8 to **5.3 s** (5) after the processes start; **5.1 to 6.1 s** without `edgetopk cds` |
| Power returns to all coordinators | 3.9 to 4.9 s (5); **5.7 to 6.0 s** without |
| A restarted replica serves reads | After 1.7 to **3.6 s** (3); 2.4 to **5.4 s** without |
| A replica stays down | 2.6 IP bytes/s a site (5), in one run with six sites |

History for 400 sites and 30 days (`HistoryBenchmark`), on an idle 32-core VM, three runs each:

| New keys a minute | Size (100 MB) | An answer (100 ms) | A key over 24 hours | A key over 30 days |
|---|---|---|---|---|
| 2 | 90 MB | 10 to 14 ms | 4 to 5 ms | 50 to 78 ms |
| 100 | **174 MB** | 14 to 24 ms | 5 ms | 52 to 65 ms |

## Against earlier versions

The three versions ran alternately on an idle VM of 8 cores, with seeds 9611 to 9613: `benchmarks/ingest --launcher PATH --warmup 14 --seconds 10 keys:4000:8`,
and each version's `benchmarks/wan --seconds 120 regional drifting flash-crowd`. Cells are the range of the three runs. The older versions have only one ranking.

| Measure | The first version, `63b63e3` | 0.1.0 | 0.3.0 |
|---|---|---|---|
| Saturated site: million events per CPU-second | 1.17 to 1.28 | 2.91 to 3.35 | **2.30** to 3.48 |
| Its ack p99, ms | 60 to 67 | 10 to 11 | 8 to 15 |
| Its memory, MB | 637 to 639 | 631 to 646 | **711 to 741** |
| IP bytes/s a site: `regional` | 230 to 1,030 | 97 to 99 | 48 |
| `drifting` | 1,006 to 1,060 | 118 to 121 | 68 to 70 |
| `flash-crowd` | 887 to 911 | 369 to 382 | 299 to 310 |
| Longest delay in `flash-crowd`, s | 1.69 to 1.75 | 1.74 to 1.81 | 1.71 |
| The leader's protocol code in it, millicores | 63 to 76 | 32 to 41 | 38 to 41 |

## At the edge

These were measured on releases up to 0.4, unless they compare with one.

`benchmarks/edge --seed 6101` follows a combined log of 200,000 lines/s with `ship` and one site, with fsync, and checks every ranking.
Figures in this section are the median and range of three runs, with six benchmarks on the machine at a time.
[The journal](edge-rooflines.md) compares each miss with its roofline.

| Rankings | Cores of both, of which `ship` takes 0.07 | Site memory |
|---|---|---|
| `default` (`--warm-up 50`) | **0.23** (0.22 to 0.23; target 0.22) | 630 MB |
| `default`, at the memory limit (`--single-use-share 0.1 --preload 60000000 --seconds 20`) | 0.29 (0.27 to 0.32; target 0.35) | 1.1 GB |
| Six, before the windows fill (`--single-use-share 0.1 --cdn --warm-up 30`) | 0.68 (0.65 to 0.69; target 0.8) | 1.1 GB |

A line was saved within 0.47 s of being written. The same lines in 16 logs (`--shippers 16`) take 0.24 core at the site, and 0.03 for each
shipper in its first minute.

With six rankings over 390 s, so that windows expire, a site alone took **0.76 core** (0.7) and 1 GiB, with an ack p99 of **46 ms** (10) and
a restart of 6 s (one run of `load --workload cdn --records` on a busy machine). An hour's window takes about 10 GB of disk, extrapolated
from five minutes.

| Client, 10 million events (`benchmarks/clients --seed 6101`) | Million events per CPU-second of the client |
|---|---|
| `ship`, a file of combined lines, with the JVM's start | **1.6** (1.5 to 1.8; target 3) |
| The same with JSON lines | 2.4 (2.3 to 2.5; target 1.5) |
| The same with keys; with keys in gzip | 3.0; 1.4 |
| The Java `Producer`, once compiled | 3.3 (3.2 to 3.8) |

### A saturated site

`benchmarks/ingest --seed 6101 --warmup 14 --seconds 10 SCENARIO` posts Zipf 0.9 over 5 million keys of 64 bytes. Splitting, hashing and
counting alone reach 9 million events per CPU-second.

| Requests | Scenario | Million events per CPU-second |
|---|---|---|
| Keys, in batches of 4,000 | `keys:4000:8` | **2.8** (2.5 to 3.2; target 4.7) |
| The same in gzip | `gzip:4000:8` | **1.4** (1.4 to 1.5; target 2) |
| NDJSON | `ndjson:4000:8` | **1.4** (1.3 to 1.4; target 2) |
| A new connection for each 2,000 keys | `reconnect:2000:1` | **1.9** (1.6 to 1.9; target 2.5) |
| Batches of 10, on 256 connections | `keys:10:256` | 0.20 (0.17 to 0.22) |
| Batches of 10, each with its own sync | `keys:10:1` | 0.039 (0.038 to 0.045) |

After 5 million keys were each posted once, so that all are tied, `keys:4000:8` takes 1.27 million events per CPU-second (1.21 to 1.77), against 0.79
(0.18 to 0.81) in 0.4.0. These are three alternating runs of `--warmup 10 --seconds 15` on an idle VM, without the benchmark's first phase of Zipf traffic.

One run of `benchmarks/store --rankings key:0 --seconds 3600 --speed 100 --memory-limit-mib 1024` is an hour with 10% single-use keys.
It writes **25 bytes** an event (23), with the merges of runs, and a cold key takes 33 bytes (40) in each run that has it.
With six rankings (`--seconds 90 --speed 2`), a ranking's queries in a tick take 5 to 6 ms at the median.

| At 200,000 events/s | Ack p99.9 |
|---|---|
| Steady (`keys:1000:16:200000`), one run | 11 ms |
| k raised to 10,000 over 10 million cold keys (`QueryStallBenchmark RAISE_K`) | **146 ms** (139 to 204; target 50) |
| One site with 50 popular keys and 90% single-use ones (`QueryStallBenchmark FLOOD`) | **387 ms** (278 to 499; target 50) |

Those pauses are full garbage collections. In that flood the site is **stale 50 to 80%** of the time.

### Other inputs

`benchmarks/interfaces --seed 6103 --keys N` posts keys of 200 bytes to a new site over one connection. These are three runs on a busy machine.

| Interface | 1,000 keys | 1.6 million keys (N = 2,000,000) |
|---|---|---|
| Batches of 4,000: events per CPU-second | 1.2 to 1.4 million | 0.7 to 0.8 million |
| `count`: median; longest | 7 to 9 ms; 30 ms | 7 to 29 ms; 60 ms |
| `merge`, until the answer has it | 2.7 to 2.9 s | 10 to 14 s |

`merge` sends a key once for each ranking and window step that counts it. Six rankings with 11.5 million events take 21 to 28 s.

### Peers

`benchmarks/peers` ranks 10 million combined lines with 2.3 million keys, three times each. DuckDB and GoAccess got the first 2 million.
Every ranking was exact. edgetopk's figure includes the shipper's start, the site and a coordinator; Valkey and ClickHouse get batches
that are already parsed and summed.

| Tool | Durable | Thousand lines per CPU-second: live ranking | One answer at the end |
|---|---|---|---|
| edgetopk | Yes | 511 to 534 | |
| ClickHouse 18.16, summing table | No | 215 to 247 | 956 to 973 |
| Valkey 9.1 | Yes | 211 to 229 | |
| DuckDB 1.5 | Yes | 171 to 238 | 180 to 221 |
| mawk | No | | 512 to 612 |
| GoAccess 1.7 | No | | 83 to 91 |

By the medians, edgetopk does 2.3 times (2) as much as the best live peer. For one answer at the end it **equals mawk**, and ClickHouse
does **1.8 times** as much.
