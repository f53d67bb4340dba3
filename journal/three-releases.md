# Three releases on the same traffic

Most figures of 0.5 came from simulated sites or a busy machine, and each release was measured on its own traffic. These runs compare the first version (`63b63e3`), 0.4.0 (`2d298932`)
and 0.5.0 (`da3b0ddb`), and measure the targets that had no idle run. All are from an idle VM of 32 cores (AMD EPYC) with seed 8317, which no tuning used. Independent cases ran side by
side, on their own cores and one disk. No run is left out. Every answer that was checked was exact. Targets are in brackets, and **misses and regressions in bold**.

## Twelve real sites

```sh
bin/edgetopk cluster --sites 12 --data-dir DIR &
bin/edgetopk load --cluster DIR --seed 8317 --rate 50000 --duration 135s --warmup 60s --output json --workload drifting
# For six rankings, first create the five of benchmarks/load/timeline.py, and use: --workload cdn --records
```

Each cluster had its own network namespace, with an MTU of 1,500 and no delay or loss, and 10 cores (12 with six rankings) for its nodes and `load`. An nftables counter on the link ports gave the IP bytes, both
ways, and `/proc` the CPU time. Each release ran its own `load`. A hash of 900,000 keys and their positions, from all sites and across the run, is equal in the three generators, and the streams' code is the same in 0.4.0 and 0.5.0.
Those two alternated. The first version ran beside each, so it has six runs. Figures are for seconds 60 to 135, unless they name the start.

| One ranking | First version | 0.4.0 | 0.5.0 |
|---|---|---|---|
| IP bytes/s of a site | 277, 260, 264, 287, 281, 383 | 100, 100, 99 | **133, 136, 122** |
| Messages/s | 0.66 to 0.71 | 0.70, 0.71, 0.71 | 0.87, 0.90, 0.91 |
| kB of a site in the first minute | 52, 48, 50, 53, 50, 166 | 46, 45, 61 | 30, 30, 36 |
| Longest delay, s | 1.55 to 1.57 | 1.57, 1.57, 1.55 | 1.31, 1.32, 1.31 |
| Median delay of the worst site, s | 0.79 to 0.86 | 0.82, 0.83, 0.80 | 0.68, 0.69, 0.69 |
| Longest delay with the start, s (2) | 1.8, 1.6, 1.6, 1.6, 1.6, **2.2** | **3.8, 2.8, 2.8** | **2.3, 2.1, 2.6** |
| Leader's cores | 0.16 to 0.17 | 0.19, 0.21, 0.19 | 0.21, 0.20, 0.21 |
| Its resident MB | 309 to 335 | 428, 428, 440 | 357, 352, 363 |
| A site's cores | 0.086 to 0.097 | 0.097, 0.093, 0.090 | 0.091, 0.092, 0.094 |
| Its CPU-seconds since its launch | 16.8 to 19.1 | 22.3, 20.5, 19.9 | **24.2, 24.1, 24.6** |
| Its resident MB | 286 to 288 | 320, 317, 318 | **348, 346, 349** |

| Six rankings | 0.4.0 | 0.5.0 |
|---|---|---|
| IP bytes/s of a site | 657, 618, 645 | **679, 680, 674** |
| Messages/s | 1.08, 1.09, 1.09 | 1.44, 1.42, 1.45 |
| kB of a site in the first minute | 245, 232, 244 | 165, 158, **336** |
| Longest delay, s | 1.62, 1.71, 1.61 | 1.47, 1.57, 1.49 |
| Median delay of the worst site, s | 0.87, 0.84, 0.86 | 0.74, 0.74, 0.73 |
| Longest delay with the start, s (2) | **6.5, 5.7, 6.4** | **4.3, 6.0, 6.1** |
| Leader's cores | 0.33, 0.34, 0.34 | 0.33, 0.37, 0.35 |
| Its resident MB | 536, 540, 545 | 396, 401, 412 |
| A site's cores | 0.199, 0.190, 0.187 | 0.198, 0.197, 0.203 |
| Its CPU-seconds since its launch | 39.1, 37.3, 35.9 | **42.6, 42.5, 43.8** |
| Its resident MB | 489, 493, 498 | **519, 514, 524** |

**On these links 0.5.0 sends more than 0.4.0 once it is steady**: by the medians 33% with one ranking and 5% with six. It sends a quarter to a third more messages, and its longest delay is 0.13 to 0.26 s shorter. That fits
its [shorter tick](failover-by-copies.md#the-tick), but no run gave both the same tick. Against the first version it sends half the bytes. Its first minute takes a third less than that of 0.4.0, except in one run with six rankings. That run's outlier, and
the first version's 166 kB beside it, were not examined. The steady CPU time of a site is the same in all three.

At the start twelve cold JVMs share 10 or 12 cores, so those delays are not those of a site with its own machine. The windows were at most 135 s old, and nothing expired.

## The leader at 400 sites with six rankings

`benchmarks/coordinator --dir DIR --sites 400 --cdn --modelled-objects 1500 --reads 100 --seed 8317 --seconds 20 steady,steady,steady`, alternately, on 14 cores.

| | 0.4.0 | 0.5.0 |
|---|---|---|
| Cores, mean of 60 s | 0.67, 0.63, 0.54 | 0.42, 0.43, 0.40 |
| Of which the protocol thread | 0.084, 0.077, 0.071 | 0.050, 0.050, 0.047 |
| Peak resident MB | 955, 1,196, 956 | 636, 606, 617 |
| Longest delay, s (2) | 1.44, **2.24**, 1.63 | 1.36, 1.40, 1.51 |
| Live after connecting, s | 15, 14, 15 | 13.3, 11.1, 11.1 |

Each release ran its own benchmark, because the modelled sites speak its protocol. The traffic has the same parameters, but is sampled as the run goes. That of 0.4.0 polls its answers and checked 80 to 89 versions.
That of 0.5.0 streams every ranking from the followers and checked 671 to 943. So a part of the difference may be the readers'.

## A killed site, and acknowledgements

`benchmarks/site --cdn --seed 8317 --launcher RELEASE/bin/edgetopk` of 0.5.0 drove both releases, each on six cores with its producer and a coordinator. Its client cannot create a ranking on 0.4.0, so for these runs
`RecordRanking.createAll` sent a plain `PUT`. The first case ran both releases at once, and the second alternated.

| `--preload 44000000 --rows 1 --row-seconds 20`, at 2 GiB | 0.4.0 | 0.5.0 |
|---|---|---|
| MB of log at the kill | 709, 709, 710 | 88, 738, 730 |
| From the kill to the first acknowledgement, s (4) | **11.1, 12.2, 10.9** | 3.3, **6.2, 5.4** |
| CPU-seconds until then | 21.0, 23.4, 20.3 | 10.2, 19.6, 17.3 |
| Ack p99.9 in the 20 s before, ms (50) | **58, 98, 54** | **181, 124**, 38 |
| Bytes written for an event in those 20 s | 33, 33, 33 | 121, 104, 83 |
| Peak resident MB | 1,480, 1,418, 1,531 | 1,769, 1,768, 1,765 |

This is the [worst case of a restart](restart-of-a-full-site.md). By the bytes written, 0.5.0 was in its first spill and 0.4.0 was not, so the percentiles do not compare like with like. In the first run that spill had ended
before the kill. With the whole log, 0.5.0 takes half as long as 0.4.0, and misses the target.

| `--memory-limit 1GiB --preload 12000000 --rows 3 --row-seconds 25` | 0.4.0 | 0.5.0 |
|---|---|---|
| Ack p99 over 75 s with spills and snapshots, ms | 23.6, 13.5, 13.9 | 13.0, 11.5, 11.6 |
| p99.9 (50) | **128, 105, 64** | **96**, 39, 29 |
| p99.9 of the worst 25 s | **157, 142, 74** | **119, 67**, 43 |
| Longest | 178, 152, 91 | 143, 89, 57 |
| MB of log at the kill | 245, 81, 62 | 88, 99, 95 |
| From the kill to the first acknowledgement, s (4) | **5.5**, 3.4, 3.0 | 2.8, 2.8, 2.7 |

The order favours 0.5.0 here: 0.4.0 always ran first, while the two sites of the other case were loading the same disk.

## Looking back over 60 million records

0.5.0 on eight cores, at 200,000 records/s:

```sh
benchmarks/site --seed 8317 --retain key,client,host,status,bytes,referer,user_agent --memory-limit 4GiB \
    --preload 58000000 --preload-rate 450000 --look-back --rows 7 --restarts 0
```

| | Three runs |
|---|---|
| The clients of the top object, s (3) | **3.5, 3.6, 3.5** |
| Those of the 100th, s (3) | 2.5, 2.4, 2.4 |
| WAN bytes meanwhile, with the live reports | 928 to 1,160 a query |
| A backfill of 61.2 million records, s (30) | 25.0, 22.4, 25.0 |
| Longest delay of `default` meanwhile, s (2) | 1.40, 1.39, 1.37 |
| Ack p99 of the worst 10 s, ms; before the first query | 26, 22, 29; 8 to 9 |
| p99.9 of those (50) | 41, 36, **52** |
| The site's cores meanwhile; before | 1.7 to 2.2; 0.6 to 0.7 |

The top object's query is also the process's first, so it includes compilation. *Wrong guess:* 16 million records on a busy machine had suggested 33 to 40 s for the backfill.

The cost of retaining is from `benchmarks/site --seed 8317 --rows 3 --row-seconds 35 --restarts 0`, with and without that `--retain`, side by side. These are the last 70 s:

| | Without | With | Difference |
|---|---|---|---|
| Cores (0.15 more) | 0.32, 0.35, 0.30 | 0.60, 0.72, 0.57 | **0.28, 0.37, 0.28** |
| Bytes written for a record (40 more) | 26.8 | 56.0 | 29 |
| Ack p99, ms | 6.7 to 8.4 | 7.8 to 9.6 | |

So the busy machine was not the cause of [that miss](retained-records.md#the-bottleneck-of-retaining).

## 10,000 sites with six rankings

0.5.0, with the modelled sites and all three replicas on the one VM, and `EDGETOPK_JAVA_OPTS="-XX:ActiveProcessorCount=16 -Xmx12g"`:

```sh
benchmarks/coordinator --dir DIR --sites 10000 --cdn --modelled-objects 1500 --processes 4 --threads 8 --summary --reads 100 --seed 8317 --seconds 15 steady,steady
```

**The rankings were never all live**, so there is no delay (2 s) and no recount. I ended the run after 305 s. The sites began to connect between seconds 60 and 80.

| Second | Links | Tick, s | Million entries | Rankings | Leader's cores | Its GB | The sites' cores | Their GB |
|---|---|---|---|---|---|---|---|---|
| 80 | 3,431 | 1 | 0.1 | The request failed | 2.3 | 0.6 | 23 | 35 |
| 102 | 10,000 | 5 | 1.1 | All blocked | 5.6 | 1.8 | 14 | 41 |
| 123 | 10,000 | 5 | 3.9 | The request failed | 5.3 | 3.3 | 11 | 48 |
| 144 | 10,000 | 1 | 6.2 | One live, five blocked | 4.7 | 3.5 | 9 | 55 |
| 204 | 10,000 | 1.75 | 14.9 | Two degraded, four blocked | 4.7 | 4.4 | 12 | 73 |
| 265 | 10,000 | 1 | 18.3 | One live, five blocked | 4.9 | 4.8 | 13 | 111 |
| 305 | 10,000 | 1.75 | 18.5 | One degraded, five blocked | 4.8 | 5.0 | 13 | 118 |

The first failures were handshakes: 2,064 timed out at the three replicas, and their retries succeeded. The lasting one is that five rankings stayed blocked, also after the entries had levelled off. The samples lack the
reason. The leader kept its term, and used 5 of its 16 cores. By then the sites' heaps had nearly filled the VM's 128 GiB, so this run cannot separate the coordinator's limit from that of its load. The limit of open files was 20,000, half of what
the manual asks for.

A second run recorded the reasons, and limited each of the sites' heaps to 18% of the memory. It was never all live either. `clients` alternated between live and degraded from about second 100, and `heavy` from about 180.
The other four were blocked as `resolving`, with sites such as s1 still sending counts. `default` and `hour` left that state after about 270 and 240 s, as degraded. `hot` and `errors` were still in it at the end. No ranking reached `state_limit`. The entries
levelled off at 17 to 18 million, the tick was 1.5 to 3.25 s, and only 28 rounds had run. The leader took 4.1 to 5.8 cores and 5.5 GB, and the sites 104 GB. So the start's resolution is what does not finish. Whether
the leader or the modelled sites slow it is not known.

## 10% loss on short links

One run each of 0.5.0, side by side on 16 cores each, with 24 real sites at 20,000 events/s. All 6,254 and 6,995 versions matched a recount.

```sh
loadtools/routine-events local DIR --sites 24 --round-trip-ms 80 --loss 1 --high-loss 10 --seed 8317    # and with --loss 10
```

| Longest delay at any site, s (2) | 1% loss, and 10% for 25 s | 10% throughout |
|---|---|---|
| Those 25 s | 1.33 | 1.23 |
| The three steady phases | 1.19 to 1.40 | 1.16 to 1.33 |
| The first events | **2.22** | **3.57** |
| A new hour; a period is closed | **2.05**; 1.38 | 1.60; 1.38 |
| Five rankings are created: the others; their own answers (3) | 1.61; **3.32** | 1.95; **3.07** |
| Three sites are lost: the current view; they return (3) | **2.07**; 1.71 | **2.02**; 2.51 |
| The leader is killed, five times | 1.25 to 1.29 | 1.52 to 1.91 |
| It is paused, five times | 1.46 to 1.61 | 1.55, 1.73, 1.78, **2.56, 3.18** |
| A replica returns | 1.23 to 1.29 | 1.28 to 1.31 |
| A flash crowd | 1.31 | 1.40 |
| IP bytes/s of a site, over the whole run | 1,632 | 2,363 |

Loss alone stays within the target. With a start or a paused leader it does not.
