# The runs at full scale

`docs/performance.md` has the setup and the last run of each size. This page has all of them, and what each one changed.

## 400 sites at 200,000 events/s

| Run | Outcome | Led to |
|---|---|---|
| 4,000 events/s on one overloaded machine | All 62 versions right, but blocked at the state limit for 55 s | `cold-start-and-flat-traffic.md` |
| `8094eff`, first attempt | The machines were shut down by mistake after 3 minutes, and the records lost. Blocked for the first 9.2 s | |
| `8094eff`, 18.5 minutes | All 1,385 versions right. Delay 6.4 s from empty and 3.3 s in the climb, otherwise 1.6 s. Leader 0.24 cores and 763 MB, a follower 1,140 MB. Leader kill 2.2 s, pause 2.4 s, healed region 3.1 s | `link-pacing.md`, `coordinator-memory.md` |
| With pacing, 130 s, site VMs of 4 cores, flash crowd at 60 s | Not checked against the oracle. The crowd crossed the borders without a stale site. Blocked for 8 s at the start, where the feeders began 10 s late and caught up, and for 4 s in the climb | The cap was wrong |
| `ceeca15`, 18.5 minutes | The reported run. Only its first 4 s were late without a fault | |

The cap of the first three runs on VMs also limited the leader to 2 Mbit/s for a whole region. `link-pacing.md` has the
details. So the last run differs from the first in both code and network, and I cannot say how much of the fall from 6.4
to 3.7 s is due to each. The stall in the climb is a separate matter: a test without edgetopk reproduced it on the uplinks.

The leader that was killed in a round had started it when 8 cut-off sites returned. Rounds are too rare to wait for:
the simulator has about one in ten minutes of flash crowd.

### The first answer

| Second | Event |
|---|---|
| 0.25 | First tick with events |
| 1.3 | Most sites' largest keys have arrived. Applying and verifying that batch takes 0.5 s in a cold JVM |
| 3.1 | The rounds for the borders and the watch list have reached all but 13 sites |
| 3.7 | Proved |

With free computation and a lucky phase, the simulator needs 1.4 s. A first event that just misses a tick adds 1 s, so
even then 2 s cannot be promised from empty on these links. It happens once in a cluster's life, and the answer says so.

### Against the simulator

I first compared with hour-old simulated counts, and found the real bytes 25% (regional) and 20% (drifting) too high.
Young counts have narrower gaps, so more keys are exact. With counts of the same age the two agree within 1%: 176 and 176,
200 and 201, 408 and 406. The run at `8094eff` had 180, 202 and 404. The simulator has its own traffic generator.

## 4,000 sites at 2,000 events/s

| Run | Outcome | Led to |
|---|---|---|
| `8094eff`, 55 s | Leader 2.0 to 2.8 cores and 2.2 GB. The reader's file was not copied, so nothing was checked | `leader-cost.md` |
| A leader 3 times cheaper; VMs of 4 cores | Blocked from the start, and stopped after 100 s in a storm of reconnections | `flow-control.md` |
| With flow control, 330 s | 571 versions checked. Live after 63 s. Then 1.96 to 2.03 s, and **8.8 s** in the climb. Leader 0.9 cores, 2.0 in the climb | Early batches, in `leader-cost.md` |
| `16d1193`, 360 s | The reported run: 37 s, 1.76 s and 2.39 s | |

The last run also changed the sites' JVM options, because 80 optimizing compilers had overloaded each VM. So its gains
are not those of the early batches alone. Its leader used more CPU in the steady state, 1.2 against 0.9 cores: it publishes
three versions a tick instead of two, and each is verified and encoded.

### Left open

- **From empty, 37 s.** At this rate a site's counts are so small that it needs about 500 keys, which change every tick.
  The rate limit spreads them over tens of seconds, and some site is late in every tick. Waiting a few seconds before
  asking for keys would avoid the churn. Not tried.
- **The climb, 2.39 s.** 300 keys arrive from every site, and then 1.9 million counts a tick. Decoding reports on several
  threads would be the next step. It is not needed at 400 sites, where the leader takes 0.1 cores.
- **Failover.** Answers resumed after 2.6 s, but the last site was steady only after 9 s, while 4,000 sessions opened.

## Readers

10,000 reads/s and 1,000 streams each meet their targets alone. Together the p99 of the reads was 219 ms, with the
replicas at one core of four. One VM received all 149 MB/s through a tunnel, so the client was the likely limit.
At 4,000 sites, 10,000 reads/s are over 4 Gbit/s, and ran only on one machine (`many-readers.md`).

Two later clusters at `a85bf98` alternated between one client VM and two, one for the reads and one for the streams:

| p99 of the reads, ms | One VM | Two VMs |
|---|---|---|
| First cluster | 898, 946, 352 | 71, 28, 41 |
| Second cluster | 174, 137, 117 | 30, 27, 33 |
| There, p99 of a bare TCP connect from the reads' VM | 50, 25, 28 | 6, 6, 9 |

So most of the tail is in the VM that receives the streams, and what remains is at the 30 ms target. I released the first
cluster before its reader's history was copied, so its answers are unchecked. All 3,307 versions of the second were exact. Its
delay was 1.31 s at most under the readers, but 9.1 s from empty, with 40 cold sites on each VM of 4 cores.

## After the membership and planner fixes

`fda2467` ran for six minutes at full load, to check the changes since the long run; [Performance](../docs/performance.md) has the
figures. The coordinators averaged 0.15 to 0.25 core and had at most 595 MB. The start from empty still misses, at 3.84 s.

`19511b9`, with [bounded rewinds and chunked snapshots](late-reports.md), ran for 270 s at full load. Its leader took 0.23 to 0.33 core,
and the followers 0.11 to 0.18.

## Two runs with changes that were removed

4,000 sites with the setup and seed of `16d1193`, and the planner and rate changes of [late-reports.md](late-reports.md#tried-and-removed).

| Longest delay, s | `16d1193` | `f001dc3` | `fbd4a59` |
|---|---|---|---|
| From empty | 36.6 | 27.5 | 64.0 |
| Settled, 90 to 240 s | 1.76 | 1.79 | 2.18 |
| Flash crowd climbing | 2.39 | 4.30 | 5.50 |
| Leader killed: gap between fresh answers | 2.6 | 2.8 | 2.2 |
| Leader cores when settled | 1.2 | 0.8 to 1.0 | 1.2 to 1.4 |
| Versions checked, all with exact rankings | 1,001 | 1,045 | 892 |

**The check of the last run failed.** One read lacked the stale flag of one site, 2 ms beyond the 2 s and the 50 ms allowed for clock skew.
The likely cause is that VM's wall clock. Comparing each cut's stamp with the acknowledgement of the first event after it, the VM's
80 sites were 45 ms ahead of those of any other VM at the median. They were as far ahead in the new sessions after the failover,
which start without any rewind. I did not measure the VM's clock itself.
