# An overloaded leader

## Problem

At 4,000 sites with six rankings a start took 68 s and a failover 48 s, and 400 sites with 100 rankings were never all live ([the runs](coordinator-at-scale.md)).
The leader used half of its 8 cores meanwhile. There were five loops in which lateness caused more work. The first, third and fourth showed in a temporary trace of every batch, planner run and tick,
of a build that had the second and the fifth change already.

| Loop | Seen as | Change |
|---|---|---|
| A ranking with one bulk frame unacknowledged sent its next report in the bulk lane too, so it stayed there while acknowledgements took over a tick | At 400 x 100, 55,000 reports of one ranking each waited at the leader, which took 7,000 a second | Without waiting keys, one more frame follows, and then the ranking waits for the routine lane |
| Deadlines were judged by the clock, while the reports that met them were in the leader's own queue. A full batch also made every ranking due | From the code: a verification in the middle of a tick, and another at its end | Waits end by the read time. A backlog makes only the next batch due |
| The planner ran on a state that was many batches old | A round of 2.6 s, with 70,000 updates queued | No planner runs while a batch has left reports over |
| The tick followed the duration of one commit, which the size of a batch bounds | Ticks of 1 s, while reports waited for 12 s | It also follows the time that reports wait, if that lasts for two ticks |
| One UDP socket dropped datagrams in every burst, and their repairs were late reports | 64,477 of 1.9 million; 34,028 of 1.6 million | One socket for each I/O thread: none of 1.9 million on three replicas. A replica whose host took 60% of its time still dropped 34,413 |

Two more delays were found in the same trace. A planner's pause of up to 400 ms also preceded the first round after a proof. And sites that became stale at different
milliseconds caused an empty batch every 12 ms; those are now 50 ms apart. Neither was measured alone.

## In the simulator

`benchmarks/wan leader-killed --sites 60 --entry-nanos 6000 --byte-nanos 2000 --cold-factor 2 --loss 0 --round-trips 180 --interval 5`, seed 1: a leader that needs 0.7 s for a tick's reports.

| Build | Longest delay at the start, s | At the kill, s |
|---|---|---|
| Before | 28.2 | 8.7 |
| Read time, and a tick that follows the latency of two batches | 41.0 | 30.0 |
| The tick by two ticks, and no planning under a backlog | 28.2 | 18.0 |
| Rankings leave the bulk lane; also the rarer empty batches and a shorter coding of quiet rankings | 12.2 | 4.2 |

**The first two steps alone were worse than none.** This model charges a whole report for each frame, so it magnifies the bulk lane's loop, and it charges nothing for a verification.
With a cost for each certificate and each verification instead, the third row had 3.8, 5.1 and 7.1 s at the start for three costs, against 2.8, 4.1 and 4.9 s before, and 4.3, 4.7 and 5.4 s at the kill,
against 3.1, 4.6 and 6.1 s. So no run shows a gain of the read time or of the longer tick by itself. They stay because they bound the queue and the work, which tests show.

*Wrong guess:* that ticks should start by the read time too. A leader that was 7 s behind then adapted its tick 7 s late.

## On real processes

`benchmarks/coordinator --sites 4000 --cdn --modelled-objects 1500 --processes 3 --threads 8 --summary --seconds 10 steady,reads_and_streams,kill`, with
`-XX:ActiveProcessorCount=8` for the replicas, on one otherwise idle machine of 32 cores (AMD EPYC), without a round trip. The sites took 12 cores. The builds alternated three times, and the new one
also has the shorter codes of names and quiet rankings, and the changes to starts. Every version was exact. The host withheld CPU time during the first three runs, and two of the old build's did not end within 240 s.

| | `58ecb9d4`, third run | `714bbfbf` | Target |
|---|---|---|---|
| All rankings live after, s | 61 | 42, 40, 36 | 15 |
| Delay from 10 s later, s | 20.8 | 3.25, 1.84, 1.89 | 2 |
| Leader's cores then, with the compiler | 3.7 | 3.9, 3.05, 3.2 | 2 |
| Its protocol thread | 0.66 | 0.43, 0.41, 0.42 | |
| Resident, GB | 2.3 | 2.3, 2.3, 2.3 | 1.5 |
| The leader is killed, s | 10.7 | 10.2, 6.6, 7.7 | 2.5 |
| It is ready again after, s | 21 | 26, 22, 21 | 10 |
| 10,000 reads/s beside 1,000 streams: p99, ms | 3,189 | 13,632 (90% failed), 79, 720 | 30 |
| Bytes of a streamed answer | 24,000 | 17,000, 13,000, 13,000 | 20,000 |

On three VMs at a round trip of 180 ms, an earlier state of these changes was live after 41 s, and then 1.9 to 2.5 s late, until the host took 40% of the leader's time too. It was then 4 to 6 s late, and 24 s at a kill.

**400 x 100 is still overloaded.** The same command with `--sites 400 --copies 94 --seconds 12 steady,create` ran three times each on `714bbfbf` and, with quantized counts, `1703bc31`. A limit of 185 s ended all six
before their check, so they have no delays and no proof of exactness, only the status at every 15 s. The entries were complete at 12 million after 90 to 120 s, of which the set-up took about 25. Four runs had stopped
their replicas before the limit, which the benchmark does once every ranking has been live. But no sample after 105 s showed a live ranking, and the tick was 1.5 to 3.5 s in about a third of them. 10,000 x 6 has not run.

## The serial path

| Change | Before | After |
|---|---|---|
| Keys are decoded when a batch is taken, in parallel by site | 7% of the protocol thread at 800 x 6 | In the pool |
| One thread stores reports while the others decode, instead of between chunks | 16% of that thread | In the pool, and no barrier between chunks |
| The verifier's and the planner's sums in shards of sites | One thread for each ranking | Up to eight, and one for each 500 sites |
| A name's locator by an array instead of a hash table | 16 of 560 ms a second at 800 x 6 | 0.6% of a replay |
| A plan's draft in recycled rows | 1.5 GB a second in a round of six rankings | Not measured |
| The sites that block a proof by one array of roles | 12 to 14% of a replica while rankings were blocked | Not measured |
| Huge pages for the heap | 160 and 163 ns an entry in a replay of 2,500 x 6 | 153 and 152 |

The first four together left the CPU time of a replay unchanged: 141 and 166 ns an entry before, 142 and 176 after, side by side on a busy machine. They only move work off the protocol thread.

| Tried | Result |
|---|---|
| No uncommon traps (`-XX:PerMethodTrapLimit=0`), so that a new leader deoptimizes nothing | 181 against 153 ns an entry in the replay |
| A warm-up of 150 terms instead of 8 | 10.5 instead of 2.6 s, and the leader's work in a simulated start fell from 2.51 to 2.44 s. Fully compiled it is 1.96 s |
| Proposing the next batch before the last is applied | Not built. In a steady tick the thread reads frames during the commit anyway. It would help with a backlog, where a commit and its application took 0.35 s and 0.2 to 0.4 s in turn |

## What limits each miss

| Miss | Bottleneck |
|---|---|
| Cores | Of a steady leader's samples: decoding 22%, collector 18%, planner and plans 10%, links 10%, the serial part of the protocol thread 9%, sums 7%, compiler 6%, snapshots 5%. Applying is still five times the roofline of 27 ns |
| Memory | 0.9 GB are live in a heap of 1.6 GB, and 0.6 GB are outside it. About 50 MB a second are promoted, so marking runs every 9 s. The columns of keys and ids are [not recycled](columns.md#memory) |
| A round | A tick's reports are published about 0.65 s after it, and a round's replies meet the next tick's reports. That was 2.4 s with the planner's pause of 0.2 s |
| Failover | Copies, the sessions' first reports and the next tick are three ticks of work within two seconds, with the compiler taking over a core. The copies are one update for each ranking, and all are applied before the first session opens |
| Start | Handshakes take the first 7 to 11 s. Under the rate limit a site then sends 2 kB/s, and needs about 20 s for its keys |
| Restart | The snapshot, the log since, and 4,000 handshakes, all in a cold JVM. The log may take four times as long as a snapshot, and more frequent ones would cost cores |
| Reads | Not profiled |

## Rules in release 0.5

A busy leader judges a report by the time of its arrival, and ends a wait only when it has read the frames that arrived before the deadline. It sends schedules
only in steps without other long work. Its own delay thus makes no site unreachable, and causes no further verification. No planner runs while reports are left over from a full batch.
The tick is never shorter than two consecutive commits, nor than the time that reports have waited at the leader in two consecutive ticks, up to 5 s.
An overloaded leader is then late by a bounded time, instead of building a queue.

The leader commits when all reports of a ranking's tick or round have arrived, or one round trip (at most 300 ms) plus
100 ms after it began. Later reports are committed as they come, so a slow site delays no other. With over 500 sites, or a
backlog, it also commits reports ahead of that time, and verifies them with the last batch. A batch verifies only the rankings that are due.
The keys of a batch's reports are decoded when it is taken, in parallel by site.
