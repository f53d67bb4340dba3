# Figures of release 0.1

The performance page at `d948698`, with its methods. Some of its commands have since been renamed or removed.

## WAN cost

The production protocol on 400 simulated sites at 200,000 events/s each, k = 100, links of 256 kbit/s with round trips
of 80 ms, for 10 minutes. [wan-benchmark.md](../docs/internals/wan-benchmark.md) defines the traffic, the accounting and the
baselines. Figures are per site, in both directions, at the IP layer. Every answer was checked and none was wrong. No
tuning used these seeds. Only `leader cores` depends on the machine, a shared 32-core AMD EPYC VM under other load.

```sh
benchmarks/wan core --seed 9001,9002,9003 --baselines --chart wan-cost.svg
benchmarks/wan links full-scale lost shapes flat large --seed 9001
```

The tick is 1.5 s, and a keepalive with nothing to report costs about 132 bytes. Ranges span the three seeds; targets
are in brackets, and misses in bold. Probes of the idle links are 0.04 of the messages a tick.

| Traffic | Messages a tick | Bytes a tick | Bytes/s | Textbook offsets: times the bytes | Times the messages | Entries | Longest delay |
|---|---|---|---|---|---|---|---|
| Identical sites | 1.04 | 141 | 94 | 0.93 | 0.96 | 99,000 | 1.66 s |
| Regional, 1 h old | 1.04-**1.051** (1.05) | 145-149 (155) | 97-100 | **3.8-4.5** (6) | **1.8-2.5** (3.3) | 132,000 | 1.67 s |
| Regional, minutes 2-12 | 1.07-1.08 (1.10) | 167-172 (195) | 111-115 | **5.2-5.4** (6) | **3.15**-3.7 (3.3) | 140,000 | 1.76 s |
| Drifting | 1.08-1.10 (1.10) | 179-181 (200) | 119-121 | **4.1** (5) | **2.6-2.7** (3.3) | 133,000 | 1.67 s |
| Flash crowd | 1.06-1.08 (1.15) | 401-405 (560) | 267-270 | 5.3-5.4 (2) | 3.7 (3.3) | 255,000 | 1.83 s |

On the hour-old streams textbook offsets cost 546 to 744 bytes and 1.9 to 2.9 messages a tick, so even a bare keepalive
would be only 4.1 to 5.6 times cheaper. On young counts the reports carry 29 to 35 bytes of payload, and the
target would allow about half of that. With identical sites textbook offsets are cheaper, because they keep no guards
and give no count bounds.

| Target | Measured |
|---|---|
| Stable traffic at 80 ms: 0.75 messages and 115 bytes a second | 0.69 to 0.70, and 97 to 100 |
| The same at 300 ms: 1.15 and 170 | 1.04 and 142 |
| Delay at 300 ms, in a flash crowd too: 2 s, and p99 1.9 s at the worst site | 1.63 s and 1.21 s |
| Entries: 150,000 when stable, 400,000 in a flash crowd | 140,000 and 255,000. 24 minutes after a crowd of one minute: 153,000 |
| No growth in 24 hours | At 40 sites, with an earlier build: at most 12,699 entries, and 10,939 at the end |
| No minute costs more than per-tick deltas plus 1 kB/s | Skewed traffic: at most 922 B/s in all. 2,000 flat keys: 123 B/s more. 20,000 flat keys: **1,084 B/s more** than the entropy of the deltas |
| 8 sites lost: 95% of ticks proved, no block above 5 s | **94.5%**, 98.7% and 98.5%; **19.1 s**, 1.1 s and 1.1 s |
| The ranking over reachable sites stays within 2 s | 1.81 s at most |

### Links and lost sites

Drifting traffic unless noted, one seed. `Delay` is that of the main answer, for the events of reachable sites.

| Case | Tick | Messages/s | Bytes/s | Longest delay | p99 delay | Ticks proved | Longest block |
|---|---|---|---|---|---|---|---|
| 300 ms | 1.0 s | 1.07 | 169 | 1.24 s | 1.20 s | 100% | |
| 300 ms, flash crowd | 1.0 s | 1.04 | 370 | 1.63 s | 1.21 s | 100% | |
| 80 to 300 ms | 1.0 s | 1.07 | 169 | 1.34 s | 1.31 s | 100% | |
| Four sites at 600 ms | 1.0 s | 1.07 | 169 | 1.82 s | 1.42 s | 100% | |
| 1% packet loss | 1.5 s | 0.74 | 124 | **2.40 s** | 1.68 s | 100% | |
| 1% packet loss, 300 ms | 1.0 s | 1.09 | 176 | **2.70 s** | 1.29 s | 100% | |
| 8 lost | 1.5 s | 0.73 | 126 | 21.2 s | 21.2 s | 94.5% | 19 s |
| 40 lost | 1.5 s | 0.74 | 127 | 9.2 s | 4.7 s | 90.5% | 7 s |
| 8 lost, young counts | 1.5 s | 0.72 | 150 | 19.6 s | 19.6 s | 73.5% | 18 s |
| 1 lost, then a flash crowd | 1.5 s | 0.72 | 236 | 571 s | 571 s | 5% | while the crowd lasts |

With packet loss, retransmissions can take a report past the 2 s limit; its site is flagged stale meanwhile. With lost sites the order
cannot be proved while two keys are closer than those sites' bounds. The longest blocks come from a key that rises to rank k and that
lost sites never tracked, because it is uncertain by their whole borders.

### Other traffic

One seed. 4,000 sites ran for 3 minutes, and the flat cases for 2.

| Case | Messages/s | Bytes/s | Peak minute | Entries | Longest delay | Leader cores |
|---|---|---|---|---|---|---|
| First 2 minutes from empty | 0.81 | 302 | 476 | 179,000 | 1.59 s | 0.03 |
| The same, sites starting within 5 s | 0.88 | 301 | 463 | 158,000 | 1.59 s | 0.02 |
| Zipf 0.6 | 0.70 | 104 | 111 | 310,000 | 1.74 s | 0.04 |
| Zipf 1.2 | 0.69 | 94 | 95 | 91,000 | 1.65 s | 0.01 |
| k = 10 | 0.69 | 91 | 92 | 12,000 | 1.65 s | 0.004 |
| k = 1,000 | 0.73 | 266 | 279 | 1,240,000 | 1.66 s | 0.18 |
| 200-byte keys, drifting | 0.73 | 121 | 127 | 133,000 | 1.73 s | 0.02 |
| 200-byte keys, flash crowd | 0.73 | 314 | 922 | 260,000 | 1.76 s | 0.03 |
| Keys that are large at one site only | 0.76 | 106 | 118 | 160,000 | 1.76 s | 0.02 |
| Keys that are small everywhere, large in sum | 0.70 | 98 | 103 | 164,000 | 1.65 s | 0.02 |
| A new hot video segment every second | 0.86 | 207 | 253 | 203,000 | 1.75 s | 0.03 |
| `--exact-counts` | 0.69 | 141 | 142 | 126,000 | 1.65 s | 0.01 |
| 4,000 sites | 0.70 | 97 | 98 | 1,337,000 | 1.64 s | 0.14 |
| Flat, 2,000 keys | 0.83 | 1,332 | 1,334 | 800,000 | 1.39 s | 0.11 |
| Flat, 20,000 keys, 40 sites | 1.03 | 10,923 | 10,925 | 800,000 | 1.42 s | 0.52 |
| The same with a limit of 400,000 entries | 1.03 | 6,044 | 6,094 | 400,000 | blocked | 0.19 |

Simulated delays leave out computation, and simulated links never drop a burst. [Full scale](#full-scale) has real delays,
and compares the bytes with the kernel's counters.

## Fault simulation

`simulator/simulate --seed 500001 --count 10000` passes every seed, with 420,000 faults and 1.3 million checked
answers. It takes 2 minutes on 32 cores.

`simulator/plant-bugs --count 3000` catches all of its 26 bugs, the slowest after about 1,200 seeds.

## Ingest

One site process through HTTP with fsync: Zipf 0.9 over 5 million keys of about 64 bytes, with producer sequences. CPU is
that of the whole process. Every run ends with a SIGKILL, a restart and a check of the top 100. The figures are the
median and the range of three runs on an otherwise idle 32-core AMD EPYC VM with OpenJDK 17.

```sh
benchmarks/ingest --valkey /path/to/valkey-server keys:4000:8,keys:1000:8,keys:1000:16:200000,keys:4000:16:200000
```

| Saturated | Events/s | Events per CPU-second | Disk bytes an event, with a snapshot |
|---|---|---|---|
| Batches of 4,000 | 4.3 M (3.9-4.4) | 3.16 M (2.91-3.29) | 8.7 (8.5-9.1) |
| Batches of 1,000 | 3.3 M (3.2-3.9) | 2.91 M (2.78-3.21) | 10.4 (6.6-11.5) |
| In-memory roofline: split, hash and count only | | 9.3 M (9.0-10.2) | |
| Valkey 9.1, pipelined `ZINCRBY`, `appendfsync always`, one run | | 0.108 M | |

The site is 29 times the peer, and 34% of the roofline. Of its 317 ns an event, about 105 are the HTTP thread's. The
writer's cache misses take about 80, hashing and comparing keys 45, and snapshots 30. The VM's speed drifts by more than
10% between runs. The peer's row, and the row for batches of 4,000 below, are from a separate, earlier measurement.

| At 200,000 events/s | Cores | Ack p50, ms | p99, ms | p99.9, ms |
|---|---|---|---|---|
| Batches of 1,000 | 0.153 (0.133-0.157) | 1.1 | 4.4 (3.0-4.7) | 15 |
| Batches of 4,000 | 0.126 (0.122-0.141) | 2.8 | 5.4 (4.4-5.6) | 9 (9-40) |

The run with 40 ms included a snapshot. The log alone takes 7 to 10 bytes an event at this rate, because a sync writes
whole pages, and snapshots add 6.3 over time. Peak resident memory is 635 to 640 MB. SIGKILL to the first acknowledgement
takes 3.8 s (3.3-4.3).

Three runs on the same kind of VM under other load gave 2.0 to 2.4 million events per CPU-second with batches of 4,000,
and restarts of 4.6 to 5.4 s. Batches of 1,000 at 200,000 events/s took 0.21 to 0.30 core, with a p99 of 12 to 13 ms.

### Cuts

The store's part of a tick, from an empty store in a new JVM: sealing the cut, finding its largest keys and reading each
count. The limit of 10,000 keys is a site's default share among 400. Ranges are over three runs on the idle VM, in ms.

```sh
java @conf/jvm/site.options -cp benchmarks/target/benchmarks.jar io.edgetopk.benchmarks.ingest.CutBenchmark 200000 10000
```

| Events in a tick | First tick | Next three, without a border | Border at rank 500 | Flash crowd of 500 keys |
|---|---|---|---|---|
| 200,000 | 68-70 | 22-53 | 3-19 | 3-8 |
| 800,000 | 90-126 | 38-70 | 9-25 | 10-14 |

### Past the memory limit

The default limit of 1 GiB, with a share of the events replaced by single-use keys. The site is killed while it writes a
run, and then a key on disk is lifted into the top 100, where its rank depends on that count. One run each, on the same
kind of VM under other load. Both rankings were exact.

```sh
benchmarks/ingest --single-use 10 --until-keys 50000000 --seconds 30 keys:4000:8
benchmarks/ingest --single-use 50 --until-keys 200000000 --seconds 20 keys:4000:8
```

| Distinct keys | Single-use | Events/s: mean, worst interval | Peak resident | Files | Disk bytes an event | Restart |
|---|---|---|---|---|---|---|
| 51 million | 10% | 1.9 M, 1.7 M | 1,008 MB | 4.9 GB | 46 | 6.6 s |
| 208 million | 50% | 1.1 M, 0.87 M | 1,021 MB | 16.1 GB | 151 | 5.5 s |

A saturated site slows down during a spill. At 50% single-use keys on the idle VM, three runs of 20 s gave 1.11 to 1.16 million
events/s, an ack p99 of 161 to 167 ms, a maximum of 269 to 284 ms and no 429. Their restarts took 6.4 to 7.1 s.
At 200,000 events/s with 10% single-use keys, over 220 s with spills, no batch was refused. The ack p99 was
9.3 ms, the p99.9 38 ms and the maximum 142 ms, at 0.36 core.

## Other ways in

One site with 5 million keys, saturated through HTTP with fsync. CPU is that of the whole process. This is one run on a
shared 32-core AMD EPYC VM with other load and OpenJDK 17, so compare rows with each other, not with other sections.

```sh
benchmarks/ingest --seconds 6 --warmup 7 \
    keys:4000:8,gzip:4000:8,combined:4000:8,ndjson:4000:8,json:4000:8,shipper:4000:8,keys:10:256,keys:1:256
```

| Body | Batch | Connections | Events/s | Events per CPU-second | HTTP thread, ns/event |
|---|---|---|---|---|---|
| Plain keys | 4,000 | 8 | 2,630,000 | 2,100,000 | 113 |
| Plain keys, gzip | 4,000 | 8 | 1,710,000 | 1,080,000 | 455 |
| Access-log lines | 4,000 | 8 | 2,220,000 | 1,480,000 | 284 |
| NDJSON | 4,000 | 8 | 1,410,000 | 900,000 | 561 |
| JSON objects | 4,000 | 8 | 1,350,000 | 840,000 | 712 |
| Access-log lines inside NDJSON | 4,000 | 8 | 650,000 | 490,000 | 1,505 |
| Plain keys | 10 | 256 | 206,000 | 163,000 | 4,529 |
| Plain keys | 1 | 256 | 24,900 | 20,600 | 37,625 |

A request costs about 40 µs whatever its size, mostly in the kernel, so send batches of 1,000 or more. The JSON forms and
small batches are limited by the HTTP thread; `site --http-threads` adds more.

After `edgetopk cds`, a registered site with a nearly empty log acknowledges its first event 0.9 s after its process
starts, and holds 101 to 104 MB resident (three restarts on the same machine).

## Mirrors

`benchmarks/mirrors --seconds 8` on a 32-core AMD EPYC VM, with 5 million keys. The site and its mirrors share one disk and
use loopback, so a real deployment adds its LAN round trip. Cells are the median of three runs, with the range in brackets.

| Mirrors | Ack p50 at 200,000 events/s, ms | p99, ms | Site's cores | Cores of all mirrors | Saturated, million events/s |
|---|---|---|---|---|---|
| 0 | 1.1 (1.1-1.3) | 11 (6-19) | 0.23 (0.17-0.39) | | 3.8 (3.6-3.9) |
| 1 | 2.0 (1.7-2.1) | 10 (8-10) | 0.29 (0.24-0.29) | 0.11 (0.09-0.12) | 2.6 (2.4-2.7) |
| 2 | 1.9 (1.7-2.0) | 9 (8-10) | 0.30 (0.24-0.35) | 0.20 (0.17-0.22) | 2.3 (2.2-2.5) |
| 2, one paused | 1.9 (1.8-1.9) | 10 (10-10) | 0.27 (0.26-0.29) | 0.19 (0.16-0.21) | |

The processes are under a minute old, so the CPU figures include JIT compilation.

| Recovery, with about 440 MB of files | Seconds | Slowest ack meanwhile, ms |
|---|---|---|
| A mirror paused for 8 s is `in_sync` again, at 200,000 events/s | 0.5 (0.5-0.6) | 5 |
| A mirror restarted on an empty disk is `in_sync`, at 200,000 events/s | 6.1 (5.8-6.8) | 25 |
| SIGKILL and loss of the site's disk, to its first ack | 6.2 (6.1-6.9) | |

## Clients

Each client sends the same 6 million events (Zipf 0.9 over 5 million keys of about 64 bytes) to one site on the same
machine, with fsync, and the ranking is checked at the end. The figures are the median and range of three runs on an
otherwise idle 32-core AMD EPYC VM with OpenJDK 17. CPU is the client's. For `ship` both rates include the start of its JVM.

```sh
benchmarks/clients --lines 6000000 --seed 7
```

| Client | Million lines/s | Million lines per CPU-second | Peak resident MB |
|---|---|---|---|
| `ship`, keys | 1.13 (1.04 to 1.16) | 1.08 | 156 |
| `ship`, keys in gzip | 1.04 (0.95 to 1.09) | 0.76 | 155 |
| `ship`, combined log | 1.04 (1.02 to 1.04) | 0.89 | 140 |
| `ship`, JSON log | 0.90 (0.87 to 0.94) | 0.50 | 184 |
| Java `Producer`, one thread, warm | 1.63 (1.55 to 1.66) | 2.33 | |

Following a combined log that grows by 200,000 lines/s, `ship --follow` uses 0.32 core and 139 MB. The oldest line that the
site has not saved is 49 ms old at the median, and 82 ms at p99.

## Coordinator

Three replica processes on one idle 32-core AMD EPYC VM with OpenJDK 17, on loopback. 400 modelled sites of 200,000 events/s
run the production site protocol over TLS links, on drifting regional traffic with k = 100. The ranking of every version that
the checker read was exact, and no reader saw a version go back. Ranges span three runs at commit 11b1ddb.

```sh
benchmarks/coordinator --dir /tmp/edgetopk-benchmark --seconds 15 --seed 101 \
    leader_reads,steady,leader_reads,follower_reads,streams,kill,pause
```

| Load on the measured replica | Cores | Peak RSS, MB | p50, ms | p99, ms |
|---|---|---|---|---|
| Leader, 20 reads/s on each replica | 0.17 to 0.18 | 570 to 650 | | |
| Leader, 10,000 reads/s | 1.08 to 1.19 | 569 to 650 | 3.5 to 3.7 | 6.6 to 7.8 |
| Follower, 10,000 reads/s | 1.13 to 1.26 | 452 to 497 | 3.8 to 4.0 | 8.8 to 9.6 |
| Leader, 1,000 streams | 0.38 to 0.43 | 576 to 651 | 47 to 57 | 69 to 78 |

Reads are uncompressed, over plain HTTP, on a fixed schedule over 300 connections, and none failed. Stream latency runs from
the leader's stamp on a version to the first byte of its event. The longest delay from an event to its answer was 1.68 s.

| Fault of the leader | Longest gap between fresh answers, s | The same on an overloaded VM, s | Ready again after, s |
|---|---|---|---|
| SIGKILL | 1.29 to 2.91 | 1.61 to 4.10 | 3.9 to 4.1 from its restart |
| SIGSTOP for 5 s | 1.06 to 1.80 | 2.38 to 3.65 | at most 0.1 from SIGCONT |

The gap includes up to one tick, 1.5 s, before the fault. The overloaded VM had a load average of 27 to 73.

## Links

On a busy 32-core VM, without added latency; the range of three or four runs. The [dead links](dead-links.md) and
[reconnection](reconnect-storm.md) pages of the journal have the methods.

| Case | Result |
|---|---|
| 4,000 sites connect at once to a link server on 4 cores | All are linked in 6.6 to 8.2 s; established links wait at most 118 ms |
| A site is cut off from the leader only | Its events show after 4.6 to 5.5 s |
| A site's idle links are dropped, and the leader is killed; loses power; is paused | 1.8 to 2.1 s; 4.6 to 6.0 s; 28 to 32 s |
| The idle links to two followers | 3.4 IP bytes/s |

## Full scale

Real processes on VMs with OpenJDK 17: sites with HTTP, fsync and TLS, and three coordinators on their own VMs. Round trips
are 80 ms (40% of the sites), 150 ms (30%), 220 ms (20%) and 300 ms (10%). The sites of a VM share a cap of 256 kbit/s each,
in each direction. The VMs are joined by tunnels, and their processors differ. [Load testing](../docs/internals/load-testing.md#several-machines)
has the steps. Each table is one run, and the [journal](full-scale-run.md) has the others, the worse ones too.

In these runs, every version that the readers received matches a recount. No acknowledged event was lost, no version
went back, and no late answer lacked its stale flag. WAN figures are per site per second, in both directions, and IP bytes
are from the VMs' interface counters. Delays above 2 s without a fault are in bold.

### 400 sites at 200,000 events/s

Commit `ceeca15`: 50 site VMs of 6 cores, coordinators of 4, and an MTU of 1,500. There were 1,323 versions and 113 billion
events. The last column is `benchmarks/wan full-scale --seed 9001`, which has counts of the same age.

```sh
--workload mixed --flash-start 10m --rate 200000 --seed 704 --batch-interval 100ms --duration 1110s
```

| Seconds | Traffic | Million events/s | Longest delay, s | Leader cores | Messages | IP bytes | Simulated IP bytes |
|---|---|---|---|---|---|---|---|
| 0-10 | Empty cluster, cold JVMs | 80 | **3.74** | 1.5 | 2.22 | 3,153 | |
| 10-60 | Regional | 80 | 1.47 | 0.19 | 1.07 | 217 | |
| 60-300 | Regional | 80 | 1.47 | 0.13 | 1.04 | 176 | 176 |
| 300-600 | Drifting | 80 | 1.43 | 0.12 | 1.10 | 200 | 201 |
| 600-720 | Flash crowd climbing | 128 | 1.57 | 0.10 | 1.09 | 389 | |
| 720-900 | Flash crowd | 128 | 1.46 | 0.11 | 1.07 | 408 | 406 |
| 930-1,110 | Flash crowd, with the faults below | 127 | 29.3 | | 1.47 | 599 | |

The first answer needs a tick, each site's 300 largest keys and two rounds, all in code that is not compiled yet. The
largest coordinator had 615 MB resident. A site averaged 0.11 cores, 0.14 at the peak, and 636 MB. Ack latency was 12 ms at
p50 and 47 ms at p99.

| Fault at peak load | Result |
|---|---|
| Leader paused for 8 s | 1.9 s between fresh answers; longest delay 2.4 s |
| Leader killed, and returned with an empty disk | 1.6 s between fresh answers; longest delay 2.1 s. The replica served reads 6 s after its restart |
| Leader killed as it started a resolution round | 1.3 s between fresh answers; `live` 1.3 s after the kill |
| 40 sites cut off for 25 s | `degraded`, and `blocked` once for 1.3 s; `live` 4.1 s after the repair |
| Power loss on 2 VMs, with 16 sites | `degraded`; `live` 14 s after the restart commands |

Commit `fda2467` ran on the same VM sizes with every round trip at 300 ms (`--flash-start 120s --seed 813 --duration 360s`).
All 969 versions were exact, over 40 billion events. The delay was **3.84 s** from empty, and then at most 1.66 s without a fault.
At peak load, four kills of the leader left 1.6 to 2.2 s between fresh answers, and replacing it with `replicas set` 1.2 s.

Commit `19511b9` ran with the mixed round trips (`--flash-start 120s --seed 824 --duration 270s`). All 428 versions were exact, over
29 billion events. The delay was **4.10 s** from empty, and then at most 1.53 s without a fault. Two kills of the leader left 2.1 and
1.1 s between fresh answers. After the first 20 s the leader took at most 0.33 core and 532 MB.

### 4,000 sites at 2,000 events/s

Commit `16d1193`: 50 site VMs of 5 cores, coordinators of 8, and an MTU of 60,000. To fit 80 on a VM, the sites ran with
`-XX:TieredStopAtLevel=1`. There were 1,001 versions.

```sh
--workload mixed --flash-start 240s --rate 2000 --seed 703 --batch-interval 250ms --duration 360s
```

| Seconds | Traffic | Longest delay, s | p99 at the worst site, s | Leader cores | Messages | IP bytes |
|---|---|---|---|---|---|---|
| 0-60 | Empty cluster, cold JVMs | **36.6** | 36.2 | 2.0 | 1.72 | 742 |
| 60-90 | Regional | **2.03** | 1.78 | 1.3 | 1.06 | 218 |
| 90-150 | Regional, then drifting | 1.69 | 1.57 | 1.2 | 1.05 | 195 |
| 150-240 | Drifting, with 1,000 stream readers for 70 s | 1.76 | 1.66 | 1.2 | 1.05 | 188 |
| 240-300 | Flash crowd climbing | **2.39** | 2.23 | 1.3 | 1.13 | 434 |
| 300-330 | Flash crowd | 1.75 | 1.64 | 1.2 | 1.03 | 257 |
| 330-360 | Leader killed: 2.6 s between fresh answers | 4.99 | 4.75 | | 2.50 | 823 |

The leader had 1.5 GB resident, and 1.7 GB in the flash crowd. The limit is its one protocol thread: a start from empty or
a flash crowd adds 1.2 million entries or more, at no more than 8 MB/s. The streams carried 106 MB/s with gzip, and had a
version 0.26 s after its stamp at p50, and 0.73 s at p99.

Two runs of experimental builds on other VMs took **27.5 and 64 s** from empty, and **4.3 and 5.5 s** in the climb. In the second, one read
lacked a stale flag by 2 ms, probably because a VM's wall clock was off by more than the 50 ms allowed.

### Readers

Commit `e8c48ad`: 400 sites at 4,000 events/s on links of 300 ms without a cap, coordinators of 4 cores, and one reader VM
of 8. `load query` spread its load over the three replicas, with HTTPS, a token and gzip, for 30 s a row. No read failed,
and the delay stayed under 1.4 s meanwhile.

| Load | Reads: p50, p99, ms | Streams: p50, p99, ms | Cores of the busiest replica |
|---|---|---|---|
| 10,000 reads/s | 9, 20 | | 0.9 |
| 1,000 streams | | 40, 86 | 0.3 |
| Both, from two VMs (`a85bf98`, three runs) | 10-11, **27-33** | 51-58, 162-277 | 0.9 |
| Both, 160 MB/s into one VM (alternating with those) | 10-13, **117-174** | 49-55, 164-206 | 0.9 |

The streams' bursts queue in the VM that receives them: a bare TCP connect from there took 25 to 62 ms at p99, against 6 to 9 ms
from the other. An earlier set of VMs was slower, at 28 to 71 ms from two and 352 to 946 ms from one.

## Load generator and checker

On a shared 32-core AMD EPYC VM, `load` takes about 0.05 cores to feed a site 200,000 events/s. The oracle counts 36
million events/s on one thread and 415 million on 24. These are single runs, beside other work:

| `load check` on | Events | Threads | Time | Cores used |
|---|---|---|---|---|
| The first 5 minutes of a run with 400 sites | 25 billion | 16 | 65 s | 13 |
| A synthetic history of 4,000 sites, 6 minutes, 720 versions | 3.5 billion | 12 | 115 s | 6 |

A feeder's history takes about 6 bytes a batch: 0.6 MB for 8 sites and 18 minutes. A reader's takes 9 kB a version at
400 sites, and 44 kB at 4,000 (synthetic). One `load feed` process served 80 sites at 2,000 events/s each, with
`--batch-interval 250ms`, on one core and 660 MB.

## Against the first version

The tag `baseline` (`63b63e3`) and `fcbb94b`, run alternately on an otherwise idle 32-core AMD EPYC VM with OpenJDK 17.
They are checked out in `start` and `candidate`, and built with `mvn -Dquick -Dmaven.test.skip package`. In each:

```sh
java -XX:+UseZGC -Xmx2g -Dedgetopk.home=../candidate -cp ../candidate/benchmarks/target/benchmarks.jar \
    io.edgetopk.benchmarks.ingest.IngestBenchmark --launcher "$PWD/bin/edgetopk" --seed 9473 keys:4000:8
for s in regional drifting flash-crowd; do for n in 9473 9474 9475; do echo $s --seed $n; done; done |
    xargs -P 9 -L 1 java -XX:+UseParallelGC -XX:ParallelGCThreads=3 -Xms6g -Xmx6g \
    -cp benchmarks/target/benchmarks.jar io.edgetopk.benchmarks.wan.WanBenchmark --seconds 300
```

Cells are the median and range: of four runs for ingest, and of three runs of three seeds for the WAN. No tuning used
these seeds, and every checked ranking was exact. The [journal](baseline.md#ingest-and-wan-cost-against-fcbb94b) has each run.

| Measure | Load | `baseline` | `fcbb94b` | Change |
|---|---|---|---|---|
| Million events per CPU-second | Saturated site | 1.34 (1.19-1.43) | 3.26 (2.90-3.76) | 2.4 times |
| Ack p99, ms | Saturated site | 57 (56-58) | 13 (11-13) | 4.5 times lower |
| Disk bytes an event | Saturated site | 3.1 (3.1-3.1) | 8.4 (8.0-9.2) | **2.7 times higher** |
| Wire bytes per site per second | Regional | 1,126 (617-1,231) | 98 (97-98) | 11 times lower |
| | Drifting | 1,022 (972-1,050) | 120 (119-120) | 8.5 times lower |
| | Flash crowd | 709 (678-735) | 300 (293-303) | 2.4 times lower |
| Longest delay, s | Regional | 1.78 (1.76-1.78) | 1.64 (1.63-1.65) | 0.14 s lower |
| | Drifting | 1.78 (1.78-1.79) | 1.64 (1.63-1.64) | 0.14 s lower |
| | Flash crowd | 1.80 (1.76-1.98) | 1.65 (1.64-1.80) | The ranges overlap |
| p99 delay, s | Flash crowd | 1.45 (1.44-1.64) | 1.61 (1.60-1.61) | **Higher on two seeds** |
| Leader cores | Regional | 0.082 (0.044-0.090) | 0.010 (0.009-0.011) | 8 times lower |
| | Drifting | 0.079 (0.073-0.089) | 0.011 (0.010-0.012) | 7 times lower |
| | Flash crowd | 0.041 (0.036-0.043) | 0.023 (0.022-0.024) | 1.8 times lower |

On those two seeds `baseline` shortened its tick. The extra disk bytes are probably a snapshot, which the slower `baseline`
does not reach in 15 s. Leader cores count only the protocol class, without TLS, Raft or HTTP.
