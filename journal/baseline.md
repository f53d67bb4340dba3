# The baseline

Tag `baseline`, commit `63b63e3`: constant offsets that sum to zero, the ordered local rule, and a resolution round on a
violation. Later work is measured against it.

## Method

`cluster --sites 50` (3 coordinators, k = 100, TLS, fsync, sites paced to 256 kbit/s, no added delay), new for each run,
and then

```sh
bin/edgetopk load --cluster D --workload KIND --rate 20000 --duration 60s --warmup 30s --flash-start 20s
```

That is 1 million events/s in all over 5 million keys of about 64 bytes, seed 1, one run each. The machine is a 32-core
AMD EPYC VM with OpenJDK 17, and it was **running other builds**: its load average was 40 to 100. Counts of messages and
bytes are little affected, but latencies are upper bounds. WAN figures are per site per second, in both directions, at
the socket: with TLS, without TCP and IP headers.

## Seconds 30 to 60

| Workload | Versions right, whole run | Events/s | Messages | Share of events | Bytes | Delay max, ms | Delay p99 at the worst site, ms | Ack p99, ms | Load average |
|---|---|---|---|---|---|---|---|---|---|
| zipf | 50 of 50 | 998,754 | 0.67 | 0.0034% | 161 | 1,695 | 1,634 | 36 | 41 |
| regional | 69 of 69 | 998,501 | 0.81 | 0.0041% | 240 | 1,436 | 1,425 | 22 | 41 |
| drifting | 88 of 88 | 1,001,225 | 1.07 | 0.0055% | 307 | **2,124** | 1,894 | 142 | 94 |
| flash-crowd | 64 of 64 | 1,598,047 | 1.11 | 0.0035% | 1,274 | 1,408 | 1,298 | 15 | 46 |
| ties | 84 of 84 | 994,742 | 1.03 | 0.0053% | 2,187 | 1,836 | 1,709 | 104 | 85 |
| flat | 7 of 7, all at watermark 0 | 1,002,969 | 2.07 | 0.0106% | 4,470 | blocked throughout | | 151 | 73 |

The ingest rate is the offered one, not the limit. A site used about 11 CPU-seconds in a run, start-up included.

## The first 30 seconds

The 2 s bound did not hold from an empty cluster. No late answer lacked its stale flag.

| Workload | Delay max in seconds 0-10, 10-20, 20-30, ms | Bytes in the same intervals |
|---|---|---|
| zipf | 2,706; 1,601; 1,619 | 3,657; 261; 188 |
| regional | 4,160; 1,588; 1,463 | 5,275; 319; 256 |
| regional, an earlier run | 7,873; 4,539; 1,913 | 31,851; 19,880; 8,024 |
| drifting | 5,002; 2,153; 1,749 | 6,195; 382; 350 |
| flash-crowd | 5,823; 1,458; 1,303 | 9,047; 506; 361 |
| ties | 4,960; 2,146; 2,429 | 32,243; 9,893; 3,767 |

Two causes overlap. Fifty-four cold JVMs compile at once, which shows as an ack p99 of 0.3 to 1.4 s in the first 10 s.
And on young counts many keys pass the border, each costing its 64 bytes, until the links are full. The two regional
runs had the same events and differ sixfold, so the cost depends on where the first cuts fall. The earlier one still
sent 4,282 bytes in seconds 30 to 40.

## Flat traffic

With 5 million equally likely keys no version after the first event was proved, in 60 s of load and 30 s after it. The
sites filled their links for 30 s, the coordinators grew to 1.6 GB and used a core each, and the answer said `blocked`.
`load` first showed a delay of 0 for this run, because it left out events that no answer counted; it now gives them a
lower bound.

## On an idle machine, against the refined protocol

The same kind of machine with nothing else running, three runs of each commit in turn, 50 sites:

```sh
bin/edgetopk load --cluster D --workload mixed --flash-start 30s --rate 50000 --duration 70s --warmup 10s --batch-interval 100ms
```

That is 2.5 million events/s, and 4 million in the flash crowd. `50a7890` adds slopes, guards, local repair and
look-ahead, and a faster count table. Every version of every run was right.

| | `baseline` | `50a7890` |
|---|---|---|
| Messages, seconds 10-70 | 0.72, 0.72, 0.74 | 0.75, 0.74, 0.74 |
| Bytes, seconds 10-70 | 2,485, 5,270, 2,291 | 321, 324, 325 |
| Bytes, seconds 0-10 | 28,337, 29,610, 28,178 | 2,269, 2,467, 2,979 |
| Bytes, seconds 60-70 (settled flash crowd) | 1,477, 2,107, 1,160 | 243, 236, 232 |
| Delay max, seconds 10-70, ms | 1,740, 1,841, 1,790 | 1,610, 1,605, 1,589 |
| Delay max, seconds 0-10, ms | 3,661, 3,109, 3,153 | 2,620, 2,190, 2,430 |
| Ack p99, seconds 10-70, ms | 61, 55, 58 | 23, 23, 24 |
| CPU-seconds of the whole machine | 916, 845, 945 | 735, 697, 753 |

On the busy machine the refined protocol had given no fresh answer for the first 11 s and 23 s of two runs, and I took
that for a cold-start defect of the protocol. These runs do not show it, so it needs a machine that is short of CPU.

## All workloads on a later commit

`5e11e58`, 50 sites x 20,000 events/s for 50 s with `--batch-interval 100ms`, on the busy machine. Every version was
right. Figures are for seconds 10 to 50.

| Workload | Messages | Bytes | Delay max, ms | Delay max in seconds 0-10, ms | Load average at the start |
|---|---|---|---|---|---|
| zipf | 0.93 | 120 | 1,759 | 5,965 | 55 |
| regional | 1.04 | 151 | 1,558 | 8,353 | 96 |
| drifting | 1.28 | 358 | 7,027 | 15,290 | 143 |
| flash-crowd | 1.07 | 499 | 1,609 | 10,239 | 180 |
| ties | 1.16 | 118 | 4,343 | 12,763 | 201 |
| flat, 20,000 keys | 1.21 | 21,929 | never live | | 148 |

The late answers of `drifting` and `ties` are the start-up stall reaching past second 10. Flat traffic had not caught up
20 s after its end, even with 20,000 keys.

## Ingest, against a later commit

`baseline` and `1e5a0cf` alternately, three runs each, on a 32-core AMD EPYC VM with 125 GiB and OpenJDK 17.0.15 that ran
nothing else. One saturated site, plain keys in batches of 4,000 on 8 connections, Zipf 0.9 over 5 million keys. The
ingest benchmark of `1e5a0cf`, built in `../candidate`, measured both. In each built checkout:

```sh
java -XX:+UseZGC -Xmx2g -Dedgetopk.home=../candidate -cp ../candidate/benchmarks/target/benchmarks.jar \
    io.edgetopk.benchmarks.ingest.IngestBenchmark --launcher "$PWD/bin/edgetopk" --warmup 4 --seconds 8 keys:4000:8
```

| Runs 1, 2, 3 | `baseline` | `1e5a0cf` |
|---|---|---|
| Events per CPU-second | 1,418,150; 1,239,666; 1,369,944 | 2,181,883; 2,563,035; 2,945,328 |
| Events/s | 2,008,122; 1,669,838; 1,843,351 | 3,038,780; 3,291,477; 4,214,639 |
| HTTP thread, ns an event | 189; 204; 193 | 111; 115; 89 |
| GC, ns an event | 25; 26; 24 | 3; 3; 4 |
| Ack p99, ms | 46.4; 53.9; 58.5 | 30.6; 16.5; 12.5 |
| Disk bytes an event | 3.1; 3.1; 3.1 | 3.2; 3.2; 13.1 |
| Peak resident memory, MB | 631; 636; 637 | 618; 621; 623 |
| SIGKILL to first ack, s | 3.8; 4.2; 3.9 | 4.6; 4.2; 3.0 |

The median rose from 1.37 to 2.56 million events per CPU-second, 1.87 times, and the ranges do not overlap. The top 100
was exact in every run. Each run measured only 8 s, against the default of 15 s, and those of `1e5a0cf` vary by 15% either
side of their median. Its median restart was slower, 4.2 s against 3.9 s, after more events, and its third run wrote four
times the disk bytes an event. Neither was investigated.

## Ingest and WAN cost, against `fcbb94b`

[Performance](performance-of-0.1.md#against-the-first-version) has the commands, the machine and the medians. The commits
ran alternately, `baseline` first, and no run was discarded.

### Do both measure the same thing?

For ingest, one build of the benchmark drives both sites, with the same stream, 5 s of warm-up and 15 s of measurement.
Each site starts through its own launcher, so JVM options and huge pages are part of the difference. Both sync their log.

For the WAN, each commit runs its own simulator, because the protocol's interface has changed. The three scenarios, the
cost of a frame, the cost recorder, the delay histogram and the timing of the leader are the same in both. These differ:

| Difference in `fcbb94b` | Effect |
|---|---|
| Each site draws one more random number, for its start time | A seed gives the same keys and rates, but other Poisson noise and load walks. Hence three seeds |
| Probes replace TCP keepalives on idle links | Both count as bytes. Only probes count as messages, 0.027 a second |
| A command reaches the log at once, not after up to 1 ms | At most 1 ms less delay |

Each scenario and seed has its own JVM, so that one's GC pauses are not timed as another's leader. The scenarios are
shortened from 10 minutes to 5, which gives the flash crowd's climb twice its usual weight.

### Ingest

| Runs 1 to 4 | `baseline` | `fcbb94b` |
|---|---|---|
| Events per CPU-second | 1,189,980; 1,425,102; 1,325,560; 1,356,980 | 3,221,183; 3,756,279; 2,902,013; 3,307,847 |
| Events/s | 1,550,595; 1,861,575; 1,696,113; 1,745,932 | 4,500,220; 4,843,757; 3,745,461; 4,382,136 |
| HTTP thread, ns an event | 219; 182; 194; 188 | 97; 88; 104; 96 |
| GC, ns an event | 29; 27; 25; 25 | 3; 3; 3; 3 |
| Ack p99, ms | 57.2; 56.3; 58.4; 56.0 | 12.1; 10.7; 13.1; 13.0 |
| Disk bytes an event | 3.1; 3.1; 3.1; 3.1 | 8.4; 8.0; 9.2; 8.4 |
| Peak resident memory, MB | 633; 632; 634; 636 | 637; 637; 633; 634 |
| SIGKILL to first ack, s | 4.4; 4.4; 4.6; 4.4 | 4.2; 4.3; 3.8; 3.9 |

The worst run of `fcbb94b` has 2.0 times the events per CPU-second of the best of `baseline`. Memory did not change.
The extra disk bytes come to about 350 MB in each run, which suggests one snapshot in the 56 to 73 million measured
events, and none in the baseline's 23 to 28 million. That was not confirmed, and a longer run would be fairer on this row.

### WAN

The simulation is deterministic: only the leader's cores differed between the three runs of a seed. Every tick was
proved. Cells are `baseline`, then `fcbb94b`.

| Scenario | Seed | Wire bytes/s | Messages/s | Rounds | Delay max, s | Delay p99, s | Leader cores, runs 1 to 3, in thousandths |
|---|---|---|---|---|---|---|---|
| regional | 9473 | 1,231.4; 96.7 | 2.307; 0.695 | 164; 0 | 1.78; 1.63 | 1.74; 1.59 | 90, 90, 85; 10, 9, 11 |
| | 9474 | 617.1; 98.2 | 1.427; 0.697 | 76; 0 | 1.76; 1.64 | 1.71; 1.61 | 51, 47, 44; 10, 10, 10 |
| | 9475 | 1,126.0; 98.4 | 2.408; 0.697 | 174; 0 | 1.78; 1.65 | 1.73; 1.60 | 88, 82, 80; 9, 9, 9 |
| drifting | 9473 | 1,049.5; 120.2 | 2.027; 0.722 | 136; 0 | 1.79; 1.63 | 1.73; 1.59 | 79, 79, 78; 10, 11, 11 |
| | 9474 | 1,021.7; 120.3 | 2.067; 0.730 | 140; 0 | 1.78; 1.64 | 1.73; 1.61 | 89, 80, 80; 12, 11, 12 |
| | 9475 | 971.7; 119.2 | 2.028; 0.720 | 136; 0 | 1.78; 1.64 | 1.72; 1.60 | 78, 74, 73; 11, 10, 11 |
| flash-crowd | 9473 | 678.3; 299.7 | 0.747; 0.725 | 8; 0 | 1.98; 1.64 | 1.64; 1.60 | 41, 37, 36; 23, 22, 23 |
| | 9474 | 709.3; 293.0 | 0.837; 0.724 | 4; 1 | 1.76; **1.80** | 1.44; **1.61** | 43, 41, 37; 23, 22, 23 |
| | 9475 | 735.2; 302.9 | 0.837; 0.730 | 4; 0 | 1.80; 1.65 | 1.45; **1.61** | 43, 43, 40; 23, 23, 24 |

On regional and drifting traffic `baseline` ran a round in 38% to 87% of its 200 ticks, and `fcbb94b` in none. In the
flash crowd both have few rounds, and the reports shrank from 688-757 to 273-281 payload bytes a tick. On seeds 9474 and
9475 of the flash crowd the baseline's mean tick was 1,263 ms, against 1,500 ms in every other run; its p99 is lower there.
