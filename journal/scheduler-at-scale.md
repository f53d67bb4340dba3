# The link scheduler on 400 real sites

## Problem

On `15f7ca6`, six rankings on 400 real sites passed 2 s in 7 of 10 half-minutes, at 750 to 930 IP bytes/s a site. Creating five of
them delayed `default` by 4.8 s and a new one by 13.9 s. These runs measure the link scheduler and the shared coding on the same set-up.
Each case ran once, on VMs whose speed varies up to twofold, and `15f7ca6` was not run again beside them.
[Later runs](upgrade-and-faults-at-scale.md) measured the fixes that these led to.

## Set-up

50 VMs of 8 cores with 8 sites each, three coordinators of 8 cores, and a reader. Round trips were 80 ms (160 sites), 180 ms (192) and
300 ms (48), with 1% loss each way, an MTU of 1,500, and 2.05 Mbit/s a VM. The traffic was
`--workload cdn --records --rate 60000 --batch-interval 100ms`. A run begins empty with `default`, and creates five rankings at once: `hot`
(5 min), `hour`, `heavy` (bytes, 1 h), `clients` (5 min) and `errors` (paths with status 500 or more, 5 min).

## Run 1: `aa749a3`, seed 7302

The five were created at 30 s, and the leader was killed at 455 s. It ran a flight recording from 28 to 58 s and from 390 to 445 s.
All 17,081 versions matched the recount.

| Seconds | Longest delay | IP bytes/s a site | Messages/s | Rounds/s | Leader: cores, GB | Entries, millions |
|---|---|---|---|---|---|---|
| 0 to 5 | 3.78 s | 4,300 | 4.4 | 1.2 | 2.7, 0.6 | 0.11 |
| 30 to 60 | `default` 17.3 s, the new ones 14.6 to 37.4 s | 6,200 | 6.9 | 4.6 | 4.1, 1.8 | 0.93 |
| 60 to 150 | 10.2 s | 1,200 to 1,600 | 2.1 to 3.4 | 0.13 to 1.65 | 1.3 to 1.7, 2.8 | 1.43 |
| 150 to 330 | 2.50 s | 600 to 1,200 | 1.8 to 2.5 | 0.03 to 0.23 | 0.8 to 1.2, 3.0 | 1.19 |
| 330 to 450 | 4.49 s | 670 to 730 | 1.8 to 1.9 | 0.07 to 0.10 | 0.9 to 1.1, 3.0 | 1.08 |
| 450 to 480 | 6.2 s, and 2.6 to 2.9 s between fresh answers | 1,200 | 2.7 | | 2.4, 2.9 | 1.09 |

- **The creation was slower than on `15f7ca6`.** For 15 s the leader took 5 to 6 cores, and a commit up to 400 ms. Then came 20 s of 7 to 8
  rounds a second, while the links carried 2 to 5 of their 32 kB/s. So the links were not the limit.
- **Seven of ten half-minutes from 150 s on passed 2 s,** for 6 to 211 events in a million. Of 23 late answers, 22 waited for one site,
  mostly for one tick and in one ranking. The cause was not isolated.
- **The leader's profile** with full windows was 28% decoding, 20% verification and 16% trends. Its live heap was 0.75 GB.
- **Failover.** The successor led after 0.43 s, but published first 1.15 s later.

## Run 2: `f27d037`, seed 7306

The protocol module is that of run 1. The five were created at 182 s, without a flight
recording, and again took 14 to 38 s, so the recording was not the cause. All 15,941 versions matched the recount.

| Seconds | Rankings | Longest delay (2 s) | IP bytes a site | Messages/s (1.15) | Leader: cores (0.25), GB (1) |
|---|---|---|---|---|---|
| 0 to 30 | One, from empty | **4.1 s** (2.5) | **37 kB** (15) | 2.4 | 1.6, 0.7 |
| 30 to 120 | One | 1.84 s | 205 to 300 a second | 1.2 to 1.4 | 0.6, 0.7 |
| 120 to 180 | One | 1.75 s | **134 to 143** a second (100) | 1.07 | 0.4, 0.7 |
| 180 to 300 | Five more are created at once | `default` **9.9 s**; the new ones **14 to 38 s** (5) | **301 kB** (150) | 1.7 to 7.3 | 1.5 to 3.2, 2.8 |
| 300 to 480 | Six | **5.3 s** | 530 to 880 a second | 1.5 to 1.9 | **1.3, 3.2** |
| 480 to 600 | Six, with full 5-minute windows | **2.5 s** | **605 to 753** a second (400) | **1.55 to 1.8** | **1.25, 3.2** |
| 600 to 630 | The leader is killed | 4.1 s; 1.84 s between fresh answers (2) | 856 a second | 2.05 | 2.0, 2.2 |

From 300 to 600 s every half-minute had late events, 2 to 274 in a million.

- With full windows there were 0.04 rounds a second, and 1.04 to 1.11 million entries.
- `errors` passed 2 s in 9 of the 10 half-minutes from 300 s on, `heavy` in 4, and `default` in 1.
- The leader took 1.2 to 1.3 cores, and a follower 0.6 to 0.7.
- One follower had `-XX:InitiatingHeapOccupancyPercent=70 -XX:MinHeapFreeRatio=20 -XX:MaxHeapFreeRatio=30`. It peaked at 2.53 GB and ended
  at 2.17, against 2.44 for the other, with 0.66 against 0.63 core.

## 32 rankings: `f27d037`, seed 7307

400 sites at 5,000 events/s on 20 VMs, with the same links, for 240 s. From 20 s on, a ranking was created every 2 s: paths, bytes, clients
and failing paths, each over eight windows.

| Seconds | `default`'s longest delay | IP bytes/s a site | Rounds/s | Entries, millions | Leader: cores, GB |
|---|---|---|---|---|---|
| 30 to 60 | 12 s | 10,700 | 11 | 2.7 | 3.9, 2.6 |
| 60 to 150 | 90 s, at `state_limit` | 5,500 to 8,200 | 14 to 22 | 3.5 to 4.1 | 4.1, 3.6 |
| 150 to 240 | 50 s | 6,700 to 7,600 | 13 to 17 | 3.7 | 4.0, 3.7 |

New rankings filled the shared entry limit, and that blocked `default` too. No version was wrong. **The check failed for 21 rankings,** whose
last answer, 12 s after the last event, still omitted events. The busiest site VM was at 6 to 8 of its 8 cores, which adds to the delays, and
the low rate makes counts small. A higher `--max-tracked-entries` was not tried.

## An hour of old segments: `237dd68`, seed 7305

`load --workload replay --segment-rate 30 --rate 5000` with 18 sites and `default`, on one machine of 32 cores. Other work kept its load average
at 58 to 96 from minute 15 to 45, so the delays are upper bounds. All 8,611 versions matched the recount.

| Five minutes up to minute | Entries, thousands | Leader's cores | Events later than 2 s | Longest delay |
|---|---|---|---|---|
| 5 | 71 | 0.38 | None | 1.8 s |
| 10 | 280 | 0.29 | 3% | 6.2 s |
| 30 | 544 | 0.97 | 24% | 19.8 s |
| 40 | 956 | 1.03 | 93% | 38.6 s |
| 60 | 1,024 | 1.30 | 99% | 16.6 s |

`15f7ca6` had 397,000 entries after 35 minutes of such traffic, from another generator.

## Small cases: `237dd68`, seed 7304

Round trips were 80 ms, without loss. Every version matched the recount.

| Case | Result |
|---|---|
| 6 sites at 10,000 events/s; 50 rankings created and then deleted, and 50 more each deleted at once | `default` within 1.85 s. No session restarted |
| `channels`, 30 segments/s, 50 sites at 10,000 events/s on two VMs | From 150 to 300 s, 1.0 to 1.1 messages/s and 370 to 510 socket bytes/s. From empty 7.7 s, with acknowledgements of up to 3.2 s. Entries still grew at the end, at 110,000 |
| `errors` alone, 6 sites at 60,000 events/s | 55 to 131 socket bytes/s with a full window |
| `default` alone, 8 sites at 200,000 events/s | 132 to 168 IP bytes/s in the third minute |
| The same with a follower down | 127 to 133 IP bytes/s, of which 33 to 38 are not socket bytes, against 26 to 31 before |

On `f27d037` with seed 7308, two sites on loopback fed 5,000 single-use keys/s each into 4 and into 8 rankings. These said `link_limit`, no site
was called unreachable in `default`, and it stayed within 1.64 and 1.68 s. Only `default` was recounted: the checker has no condition on the path.

## What failed

- A rehearsal on 16 sites upgraded every node from `15f7ca6` under load, and then killed, paused and emptied replicas. A restarted replica
  was ready after 2.9 to 4.7 s. The machines were released before the reader's history was copied, so no answer of it was checked.
- The first floods used `time` as a key field. Records have no such field, so all were skipped, and those runs say nothing.
- The first recount of run 1 was stopped after 20 minutes, with four rankings unfinished. While a ranking is blocked its prefix advances,
  and one oracle moved back and forth between the two for each version. Prefixes now use the oracle of the reachable answers,
  and events from before a ranking's creation are not counted. Each of the four then took 4 to 6 minutes on 8 cores.
