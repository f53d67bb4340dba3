# Failover time

## Problem

At most 3 s may pass between fresh answers when the leader is killed or paused. The last answer can already be a tick old,
up to 1.5 s, which leaves 1.5 s for detection, the election and the sites' new reports.

## Choices

- **Election timeout of 300 to 500 ms.** Ratis's follower sleeps a whole timeout and then checks, so detection takes up to
  twice that: 1 s. A longer timeout does not fit. The upper value is also how long a leader may go without a majority, so a
  shorter one risks elections on a busy machine. No other value was timed with the product.
- **Followers send each other a harmless pre-vote** when they first meet, so that an election does not pay for a TLS
  handshake and class loading. Not timed alone.
- **Connections are renewed when a peer returns**, because gRPC backs off for up to two minutes. The first version also did
  this on the leader, which cut the follower's catch-up twice, 3 s and 6 s later. The leader now does it only if the follower
  has not answered.

## Results

The longest gap between live answers with more events, from `benchmarks/coordinator` with 400 sites and a tick of 1 to 1.5 s:

| Machine | Kill, s | Pause, s |
|---|---|---|
| Idle, reads behind barrier entries (80a3a7d) | 2.17, 2.55, 2.60 | 1.54, 2.29, 2.82 |
| Idle (11b1ddb) | 1.29, 1.61, 2.91 | 1.06, 1.30, 1.80 |
| Load average rising from 27 to 73 on 32 cores | 1.61, 2.14, 4.10 | 2.38, 2.98, 3.65 |

The spread is mostly the point of the tick at which the fault comes, so the first two rows show no difference. In the 4.10 s
run, the first election failed and the second began 1.35 s later. In the 3.65 s run, the new leader took 1.9 s from its
election to a live answer. No phase without a fault had an election, up to a load average of 85.

## Detecting the leader's silence on time

Ratis's follower sleeps a whole timeout between checks, so a silence of 300 ms is noticed after up to 1 s. A replica now checks
every 10 ms, and starts the usual pre-vote after 400 ms, or 500 ms if it has the higher id of two followers. Fixed turns avoid
the split votes that a narrow random range would give. Time in which the follower itself was paused does not count.

Three replicas and one site, six kills and six pauses with each build, both builds at once at a load average of 30 to 90:

| Build | Fault to new leader, mean and longest, s | Fault to live answer, mean and longest, s |
|---|---|---|
| Ratis's timer alone | 0.65, 1.09 | 0.84, 1.16 |
| With the check | 0.54, 0.88 | 0.71, 1.03 |

The longest case of each build needed a second election. The gap between fresh answers adds the age of the last one, up to a
tick of 1.5 s, so it can still exceed 2 s. With 400 modelled sites at a load average of 50 to 120, the longest gaps were 1.30,
1.44, 2.05, 2.24 and 2.48 s after a kill, and 1.42, 1.70, 2.30 and 2.75 s after a pause. The killed replica was ready after 5.6 to 15.7 s.

## A healed replica

A follower was cut off for 7 to 16 s by dropping its packets, five times with each build. The time from the heal to its first read:

| Build | Seconds |
|---|---|
| Reset after 2 s, through Ratis's public method | 2.3, 2.8, 4.0, 4.3, 5.9 |
| Abort at once, and probe every 100 ms while a member is missing | 0.42, 0.46, 0.49, 0.55, 0.79 |

The two changes were not timed alone. The leader's streams sat in TCP's retransmission backoff. Ratis's reset waits 3 s for the open
streams of each of two channels, which was also the cause of the late cuts above. The channels are now closed directly, by reflection.

A restarted replica served reads after 3.1 to 3.9 s at a load average of 20, without a class archive. Most of that is the JVM's start.

## Not tried

A follower could start an election as soon as the leader's connection is reset, or retry a failed election at once. Ratis
offers only a forced election, which skips the pre-vote and could depose a working leader.

## 4,000 sites

The first two attempts with `benchmarks/coordinator --sites 4000` gave no figures: at a load average of 60 to 200, sites fell
more than five seconds behind, and the benchmark stopped because its model keeps only a site's last few cuts.

One later run, with the cheaper protocol and a load average of about 35:

| Fault of the leader | Longest gap between live answers, s | Ready again after, s |
|---|---|---|
| SIGKILL, twice | 20.7 and 15.1 | 14.6 and 21.8 |
| SIGSTOP for 5 s | 7.5 | 0.1 |

Each election was quick, and the sites then needed 7 to 11 s until all had reported to the new leader. After a kill, the
gap also includes their 4,000 handshakes with the restarted replica. A profile of another pause shows 16 CPU-seconds in the
four threads that model all sites, 4.2 in the new leader's protocol thread, and 15 in its JIT compiler, since a follower has
never run the leader's code. Real sites report in parallel, so these figures do not isolate the coordinator.

## An election after one timeout

A tick of 1.5 s leaves 0.5 s of the 2 s, and detection took 0.4 s. The first follower now campaigns after 300 ms, and a pre-vote is granted
after 200 ms. Seconds from the fault until all six rankings are fresh, by the [same method](power-loss.md#results) as for a loss of power:

| Fault, in this order | Before | After |
|---|---|---|
| Kill | 0.95, 0.96, 1.30 | 0.82, 0.92, 0.92 |
| Pause | 0.79, 0.85, 0.88 | 0.77, 0.79, 0.99 |
| Pause | 0.60, 0.60, 0.69 | 0.49, 0.52, 0.57 |

The benchmark aims each fault at the end of a tick, so the floor of the gap is 1.8 s and a round trip. It was 1.45 to 2.42 s.
A replica's first term is the slow one: in one trace it loaded about 580 classes, over half of them lambdas, in the half second
after its election. `edgetopk cds` now trains on three replicas, so that its archive also has those of elections and peer calls.

With 400 real sites (aa749a3) the election took 0.43 s, the new leader another 1.15 s until its first answer, and the gap was 2.6 to 2.85 s.

## Planning after the first reports

The calls to the successor in `benchmarks/wan leader-killed` (400 sites, six rankings, 900,000 entries) were recorded, and replayed in a new JVM.
The step that commits the sessions' openings took 440 to 610 ms of CPU before any site was asked to report: 30% in the six planners, 44% in
the 2,400 first plans, and 10% in the sessions. A follower has never run that code.

| Change | Effect |
|---|---|
| The first plans are empty, so the sites report under the old leader's rules | That step takes 84 ms |
| The first reports are a round, which the planner waits for | Without it, the planner ran after the first partial batch, and a profile shows the other reports waiting 0.7 s for it |
| `Rule.equals` is written out | The record's own method was half of the cold `computeDelta`. Not timed alone |

*Wrong guess:* that building the sessions was the cost. Warming the planner on the followers was not tried.

`benchmarks/coordinator --cdn`, alternately on an idle VM, before and after these, the two changes below and the
[young generation](coordinator-memory.md#certificates-that-die-young). The first run before ended at its time limit, without a pause.

| Seconds | Before | After |
|---|---|---|
| Between fresh answers after a kill | 2.16, 2.20, 2.75 | 1.87, 1.98, 1.99 |
| The same after a pause | 2.74, 3.03 | 1.65, 1.99, 2.43 |
| Until the killed replica is ready again | 7.6, 8.5, 8.8 | 5.6, 6.0, 6.7 |
| Of that, the replay of its log | 2.6, 3.0, 3.3 | 1.2, 1.3, 1.9 |

The new leader still takes 0.8 to 2.0 s from its election to a live answer, against 0.42 s in one failover to a replica that had led before.
One process models all sites under one lock, so part of that is the benchmark's.

- **Bit streams use whole words.** A snapshot of 18 MB takes 112 to 160 ms instead of 197 to 243, with the same bytes. Snapshots get a
  fixed share of the time, so they are now more frequent, and a restart replays less.
- **The sites that block a proof are found once, by key id.** Hashing each entry's key at every refresh was 17 to 22% of an overloaded replica's
  samples. Not timed alone.

On a busy machine one failover overloaded the modelled sites, and the answer was not live for 40 s. In the last 12 s only a few sites were
stale. By the code, a delayed schedule sets a site's clock back, and the next correction waited for up to 16 ticks. It now waits for 4 while the
site looks stale. That has a unit test, and the overload was not repeated.

The benchmark had run out of memory because a site's first search has threshold 0, after which the model gave every event of the tail a key.

## Restarts

A replica counted as recovered only if it applied a barrier within the read timeout of 1 s. One that lagged by more submitted barriers for
ever, which a test reproduces. Whether that was the replica of the [promise check](promise-check-of-0.3.md#findings) is not known.

A start loads 8,200 classes, and its profile has no other hot spot. Seconds with four sites, three runs each:

| | Without class archives | With them, and the changes above |
|---|---|---|
| A replica's start to its first read | 2.4 to 5.4 | 1.7 to 3.6 |
| All coordinators' start to live | 5.7 to 6.0 | 3.9 to 4.9 |
| All sites' start to live | 5.1 to 6.1 | 4.8 to 5.3 |
