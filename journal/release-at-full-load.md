# Release 0.5 at the full load

## Questions

One machine of 32 cores holds about 20 sites at 200,000 events/s, and format 5 has run on 400 real sites only at 15,000. So more machines must answer these:

1. Is every version exact at 400 sites x 200,000 events/s for 20 minutes, through an upgrade from 0.4.0 under load, the routine events, a power loss and a query?
2. How late is each event there, and how long does a query of five minutes take?
3. Do 400 sites x 100 rankings and 4,000 x 6 stay exact with real sites, loss and a leader's failure?

A rehearsal with 16 sites first gives the cores and the disk that a site needs.
It took 0.45 core and under 1 GB of disk for each site, so four sites share a VM of 6 cores.

## 400 sites x 200,000 events/s

Build `da3b0ddb`, `cdn-crowd --records`, seed 10501, batches of 100 ms, `--memory-limit 2GiB`. The sites ran on 100 VMs of 6 cores, each with four sites of about equal total size and 1.024 Mbit/s.
Round trips were 80 ms (160 sites), 180 ms (192) and 300 ms (48), with 1% loss each way and an MTU of 1,500. The three replicas had 8 cores. The host took 47% and 32% of two site VMs' CPU time, 12 to 13% of three more,
and at most 2% of a leader's after the upgrade. Those VMs are in the figures. The script was `benchmarks/load/routine-events` with other times and with the steps of the upgrade.

**All 3,980 versions of the first run and all 57,410 of the second matched a recount** of 8.6 and 102.4 billion events, and no promise was broken. The second took 23 to 51 minutes for each ranking, on 8 cores.

**The first run** starts empty on 0.5, with `default` and an hourly ranking.

| Second | Event | Median site, s | Last site, s | Sites over 2 s | At 15,000 events/s | 0.4.0, last site |
|---|---|---|---|---|---|---|
| 0 | The first events | 2.95 | 3.08 | 400 | 3.02 | 6.4 |
| 15 | Steady | 1.37 | 1.82 | 0 | 1.8 | 1.88 |
| 35 | A new hour | 1.74 | 1.87 | 0 | 2.07 | 4.5 |
| 55 | Five rankings are created: the others | 1.87 | 2.53 | 51 | 4.41 | 3.1 |
| 55 | Their own | 6.11 | 6.17 | 400 | 10.09 | 11.9 |
| 75 | The next 20 s | 1.82 | 1.93 | 0 | 2.93 | |
| 95 | The hour is closed | 1.73 | 1.94 | 0 | 2.93 | 2.5 |

The column of 0.4.0 is from its own runs, on other VMs, and its creation was at a lower rate. The new rankings had their first answers 0.7 (`clients`), 3.4, 3.5, 5.0 (`heavy`) and 6.2 s (`errors`) after the requests began.

**The second run** starts empty on 0.4.0, with all seven rankings. It has 1,220 s.

| Second | Event | Median site, s | Last site, s | Sites over 2 s |
|---|---|---|---|---|
| 0 | 0.4.0: the first events | 11.22 | 11.53 | 400 |
| 20 | 0.4.0: the next 80 s | 2.88 | 3.00 | 400 |
| 100 | The coordinators are stopped, and started 5 s later. The import has ended at 119 s | | | |
| 150 to 210 | The sites are upgraded. The current view advances from 155 s, and the complete answers have most sites from 219 s, and the last from 236 s | | | |
| 232 | The last of that | 2.13 | 2.78 | 399 |
| 245 | Steady | 1.64 | 2.37 | 1 |
| 330 | A new hour | 2.06 | 2.34 | 309 |
| 350 | Steady | 1.63 | 1.78 | 0 |
| 390 | The hour is closed | 1.40 | 2.25 | 1 |
| 460 | 40 sites are lost for 20 s: the others' current view | 1.60 | 1.95 | 0 |
| 480 | They return | 1.38 | 2.70 | 12 |
| 510 | 5% loss at 300 ms, for 25 s | 1.67 | 1.80 | 0 |
| 540 | 10% loss at 80 ms, for 20 s | 1.37 | 1.60 | 0 |
| 560 to 673 | The leader is killed, five times | 1.89, 1.85, 2.78, 1.64, 2.34 | 2.77, 1.99, 2.91, 1.76, 2.48 | 6, 0, 263, 0, 400 |
| 578 to 691 | It is paused for 5 s, five times | 1.82, 1.80, 2.26, 2.06, 2.16 | 1.98, 1.95, 3.06, 2.22, 2.31 | 0, 0, 399, 378, 397 |
| 6 s after each kill | The replica returns, the second and fourth time with an empty disk | 1.37 to 1.40 | 1.63, 2.08, 3.16, 1.61, 1.69 | 0, 1, 1, 0, 0 |
| 705 | Seven fields are retained, for 5 minutes | 1.76 | 3.70 | 8 |
| 1,010 | Two queries | 1.39 | 2.19 | 1 |
| 1,060 | A flash crowd at 1.6 times the load, until the end | 1.44 | 2.31 | 9 |
| 1,100 | The leader is killed at its peak | 1.64 | 1.80 | 0 |
| 1,106 | The next 30 s | 1.43 | 2.50 | 8 |
| 1,139 | A VM with four sites loses power. They accept events again after 22 s, of which 5 s passed before their start. The current view | 1.92 | Theirs, 18 | 53 |
| 1,174 | 40 sites are lost for 20 s, and block the complete answers: the others' current view | 1.91 | 2.93 | 17 |
| 1,194 | They return | 2.32 | 2.87 | 400 |

- **Single sites are late without an event.** In the 547 s without a fault or a new hour, 28 of 977,000 sampled batches were over 2 s, at eight sites on five VMs. 25 of them came while records were retained. They were not traced.
- **Failovers** met 2 s at every site in five of eleven faults, and 2.4 s in seven. The late ones are late at the median site too, so the new leader is the bottleneck, not a link. The first kill met the end of the 10% loss.
- **A site's upgrade** interrupted its acknowledgements for 6.5 s at the median, 11 s at the 90th percentile and 25 s at most, without `edgetopk cds`.
- **WAN.** A site sent 430 to 450 IP bytes/s and 1.3 to 1.4 messages/s from 720 to 960 s, about 1,000 in the minutes of the new hour and its closing, and 1,300 to 1,550 in those of the failovers.
- **Costs.** With seven rankings a site took 0.50 to 0.58 core and 1.6 GB, and 0.7 to 0.8 core while it retained records. A settled leader took 0.53 to 0.77 core and 720 to 950 MB. That of 0.4.0 had 1.4 GB in its first minute.
  Acknowledgements of 20,000 lines had a p99 of 70 to 100 ms and a p99.9 of 110 to 180 ms, and 130 and 280 ms during the queries.

### The queries

Each ranked one object's clients over five minutes, with k = 20. Both matched a recount of their stated positions, in the total and in every count.

| Object | Records scanned | At the largest site | Time | Target |
|---|---|---|---|---|
| The first, with 173 million requests | 20.9 billion | 119 million | 21.0 s | 5 s |
| The 51st, with 4.4 million | 19.8 billion | 112 million | 15.7 s | 5 s |

Both were `degraded`, and named gaps at 40 and 48 of the largest sites. Those had deleted their oldest records, because a site leaves the size of its counts free, and their VMs had under 7 GB left.
A site scans on one core, and the slowest decides: on an idle VM 60 million records take [2.4 to 3.6 s](three-releases.md), but here the largest sites had twice as many, and the busiest VMs were at 95%. That attribution is inferred. A scan on several cores was not tried.

## Beyond the design load, with real sites

Build `640f10fc`, 50 VMs of 8 cores, 180 ms, 1% loss and 256 kbit/s a site, with replicas of 8 cores and a heap of 6 GiB. Both runs had `cdn-crowd --records` without its crowd, at 2,000 events/s a site, for 240 s from empty.
One reader followed one replica, and polled every 3 s instead of every 250 ms. **Neither run became live.**

| | 400 sites x 100 rankings | 4,000 sites x 6 |
|---|---|---|
| Set-up | Seed 10502. `default`, and 99 windows of 5 minutes over paths, each with its own condition that every record meets. So each counts what a customer with 1% of the design load would | Seed 10503. The sites ran without the optimizing compiler, 80 on a VM |
| Start | 98 rankings were at `state_limit` for 100 s | `clients` was proved after 63 s, `default` after 82 s, `hot` after 149 s and `hour` after 190 s |
| At the end | In samples 20 s apart at most 28 were proved, and 18 had ever been live | Those four were 7 to 9 s late. `heavy` and `errors` stayed blocked |
| The leader's kill | At 190 s. Pauses had already caused three elections | At 170 s: 13.5 s for `default`, and the replica served reads again 42 s after its start |
| Leader | 4.3 to 5.1 cores, 6.7 GB, 17 million entries | 4.0 to 4.7 cores, 5.3 GB, 10.8 million entries |
| A site | 0.24 core, and 9,200 IP bytes/s | 0.04 core, and 1,500 IP bytes/s |
| Recount | All 17,170 versions matched | None of 2,522 versions had a wrong ranking, bound or flag. **The check failed**, because the last answers were blocked and so lacked events. It lists only ten such cases, all of `errors` |

*Wrong guess:* that [modelled sites](overloaded-leader.md) stand for real ones at these sizes. Those sample a fixed number of popular objects at 60,000 events/s, on counts that have an age, and became live in 39 and 107 s. At 2,000 events/s a site's counts are
small and tied for minutes, so it reports many keys and locators that change in every tick. `errors` then has 10 events/s a site. So the runs differ in rate as well as in kind, and I could not separate the two: 4,000 real sites at the design rate need about 3,000 cores.
The bottleneck is the number of entries of young, sparse rankings, which all start at once. Admitting such rankings to their start a few at a time is the next thing to try.
