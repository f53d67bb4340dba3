# Routine events on real sites

## The question

The starts in one round, the copies of reports and the links' redundancy were designed in the simulator, where every routine event is within or near 2 s.
Does that hold with 400 real sites, whose JVMs are cold and whose slowest link decides? One machine runs about 30, and there the slowest of 400 never shows.
The first run has 15,000 events/s a site, since the protocol's steps do not depend on the rate, and 200,000 take four times the machines.

## The first run: it does not hold

400 sites on 20 machines of 8 cores, three replicas of 8, round trips of 80, 180 and 300 ms with 1% loss, and 5.12 Mbit/s for each machine. Seed 9201. It has `default` and an
hourly ranking, and five more from second 55. The first events took 6.1 s, a new hour 2.7, the creation 5.9 and 13.8, lost sites 3.8, their return 6.4, the loss 4.8 and five faults of the leader 3.2 to 4.0. In every 10 s the host took 11 to 50% of the CPU time of the
worst site machine, and one slow site delays every proof. So these are upper bounds. The median machine was 38% busy.

The recount of 2.4 billion events checked 8,425 versions, and none was wrong. The check fails all the same, because no answer has the events after the sixth fault.

- **No event is within 2 s.** Only the steady phase with two rankings is, at 1.74 s. The simulator had predicted 1.8 to 2.5 s for the first events, which took 6.1 s, against
  6.55 s in 0.4.0 at 200,000 events/s. The hourly ranking was at `link_limit`: sparse counts send nearly every key, which the simulator shows only at 5,000 events/s.
- **Some rows are worse than those of 0.4.0,** whose run had 3.1 s for the other rankings at a creation, 11.9 s for the new ones and 2.8 to 3.6 s for a failover. Its rankings
  were older and it had no hourly one, so the runs do not prove a regression, and do not exclude one. The two versions have not run side by side.
- **The sixth fault ended all answers,** by [a bug](bugs/snapshot-during-a-load.md). Four more faults and the flash crowd were not measured.
- One of the five creations got 504. The ranking was created.
- The report gives 21.7 s for the closing. `errors` had not proved that phase's last events when the 40 sites were cut off, so the table below ends the phase 3.5 s earlier.

The longest delay at the median site and at the last, in seconds:

| Seconds | `default` | `hourly` | `hot` | `hour` | `heavy` | `clients` | `errors` |
|---|---|---|---|---|---|---|---|
| 53.5 to 75: the creation | 1.90, 2.73 | 5.13, 5.89 | 7.99, 8.04 | 11.49, 11.54 | 10.52, 10.57 | 6.75, 6.80 | 9.26, 15.33 |
| 75 to 93.5 | 1.91, 2.14 | 1.91, 2.14 | 1.96, 2.42 | 1.96, 2.57 | 2.71, 3.16 | 1.91, 2.14 | 4.18, 4.33 |
| 93.5 to 110: the closing | 1.95, 2.22 | 2.14, 2.28 | 1.95, 2.24 | 1.97, 2.23 | 1.97, 2.23 | 1.95, 2.23 | 3.22, 3.40 |
| 145 to 153.5: after the return | 2.72, 2.88 | 2.73, 2.89 | 2.72, 2.88 | 2.72, 2.88 | 2.71, 2.87 | 2.72, 2.88 | 2.72, 2.88 |
| 153.5 to 180: 5% loss at 40 sites | 2.99, 3.37 | 2.98, 3.38 | 3.10, 3.62 | 3.10, 3.62 | 4.62, 4.77 | 3.10, 3.63 | 3.05, 3.42 |

The first row includes events from 1.5 s before the creation. In the last two, every ranking and the median site are equally late. So the cause is common to all: one site that holds
up every proof, the leader, or the host's stolen time, which was up to 44% then. The run took no profile that separates these. The 25 s of loss are also shorter than the 100 s after which a link sends
its reports twice.

## The second question

Is 0.5 slower than 0.4.0 on the same machines, and where does a late answer's time go? The first run's records show 100 to 700 ms from an entry's stamp to the reader, and cannot divide that
among the commit, the apply and the reader itself. The coordinators now log each entry and each slow step, and both releases run in turn on one cluster.

## The second and third runs, and an error in their set-up

Both had the first run's machines, links and rate. Neither was recounted, and the run of 0.4.0 was dropped, because the log of slow steps named the causes without it.

**In all three runs the cap of 5.12 Mbit/s also held the coordinators.** It was set between the regions, where it applies to each machine on either side. A leader could so send
each site about 32 kbit/s in place of 256, and its bursts were dropped. Lost `Resume` frames made the stragglers of each failover, and lost plans slowed each start. A site's
own trace showed it: frames that the leader had sent at once arrived seconds apart.

| Longest delay, s | Second, `b303808e` | Third, `edb8193b` |
|---|---|---|
| First events | 7.95 | 5.56 |
| A new hour; its closing | 4.5 | 3.21; 2.52 |
| Five rankings are created: the others; their own | 5.35; 13.1 | 5.98; 13.3 |
| 40 sites are lost; they return | 3.66; 4.4 | 2.29; 3.32 |
| 5% loss | 3.66 | 2.65 |
| The leader's faults | 3.7 to 7.9, and once 57 | 2.75 to 4.9, and once 10.1. At the median site 1.8 to 2.5 |
| A replica returns | | 1.75 to 2.5 |
| The flash crowd | | 2.32 |

The runs still found faults of the product:

- The 57 s: a replica that was 45 s behind in applying its log [won an election](elections-and-backlog.md).
- The 10.1 s: a replica that had been away for 15 s needed a whole snapshot, because the log before the last one was purged at once. `LogRetention` now keeps it.
- A sparse ranking's verification took 85 to 300 ms, because each key's bounds were summed over the sites anew. `KeyBounds` now computes all in one pass.
- Two lost requests in a row cost a site a timeout. After a recent loss a link sends a third: such ticks fell from 4 of 16 seeds to 1 of 32, for 2% more bytes.
- A slow site sealed no cut between two holds, and a round for one slow site stopped the planner for all.

## The third question

What remains with only the sites' links capped, 10 sites a machine, and those fixes?

## The fourth run

Build `5e8d9ceb`, seed 9304, 40 machines of 8 cores with 10 sites and 2.56 Mbit/s each. [A later run](release-at-full-load.md) had the full rate. The host took a mean of 50% of
one site machine's time, up to 63% of five others' for seconds, and 26 to 39% of the leader's during the creation. They are in the figures. The recount of 2.4 billion events matched all 16,117 versions.

| Event | Median site, s | Last site, s | Sites over 2 s | What the last ones waited for |
|---|---|---|---|---|
| The first events | 2.94 | 3.02 | 398 | The sparse hourly ranking |
| A new hour | 1.74 | 2.07 | 1 | One far site |
| Five rankings are created: the others | 3.37 | 4.41 | 400 | The leader: batches of up to 880 kB took 0.2 to 0.4 s each, and the hourly ranking's round came between them |
| Their own | 9.90 | 10.09 | 400 | `heavy` was proved after 6 s and then blocked again. The last site was on the machine with the stolen time, where no CPU was idle |
| The next 40 s, with the closing | 2.82 | 2.93 | 400 | `errors`, which is sparse |
| 40 sites are lost: the current view | 1.89 | 2.42 | 4 | Four sites of the machine with the stolen time |
| They return | 3.19 | 4.05 | 400 | Not traced |
| 5% loss | 1.50 | 1.86 | 0 | |
| Ten faults of the leader | 1.69 to 3.10 | 2.18 to 3.81 | 3 to 400 | Not traced. The last four took 2.18 to 2.57 s: they fall as the counts age and the replicas have led before |
| Five returns of a replica | 1.53 to 1.71 | 1.67 to 1.93 | 0 | |
| The flash crowd | 1.71 | 2.70 | 8 | Not traced |

*Wrong guess:* that the stragglers of a failover were a matter of the sites' timers. Most went with the cap. What remains is common to all sites, so it is the new leader's work.
Established rankings have no priority over new ones at the leader, and a `Resume` repeats the whole catalog, 570 bytes with seven rankings. Neither was tried.
