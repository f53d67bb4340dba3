# A start in one round

## Problem

Counts *start* with a cluster's first events, with a new ranking and with each calendar period. On 400 real sites the first events
took 6.5 s, in seven rounds one after another ([where the time goes](where-the-time-goes.md)). Two seconds hold one report and one
round at 300 ms. The seven came from four things:

1. The first cut was at the next tick. It held between 5 ms and a whole tick of events, so it named the wrong keys or came too late.
2. Capacity doubled from round to round.
3. The planner forecast slopes from one cut, and watched too few keys.
4. The first keys waited in the bulk lane, under a fixed rate for all sites together.

## The model had to be wrong in the same way first

`benchmarks/wan` charged the leader only for entries, and showed none of this. It now also charges 160 ns for each byte of a report,
half as much for a plan's, three times both while the JIT is cold, and readers. With 400 sites and the protocol of 0.4.0:

| Longest delay, s | Real processes | Model |
|---|---|---|
| The first events | 6.5 | 6.03 |
| A new hour | 2.75 | 2.59 |
| A period is closed | 2.41 | 1.80 |
| Five rankings are created: the others; their own | 3.1; 11.9 | 3.63; over 15 |

## Design

`CutSchedule` seals the first cut a fixed time after the start, whatever the phase of the ticks, and seals no second cut until the
plan arrives. The leader collects these extra cuts like a tick's. `YoungPlanner` forecasts nothing: it sets the borders and makes every
key exact whose upper bound reaches 0.75 of the k-th count. That proves the first cut, and with its margin the next ones. After five
ticks the trends exist, and the usual planner takes over.

The time of the first cut, with 400 simulated sites, locators and a leader at 50 ns an entry and 80 ns a byte
(`benchmarks/wan first-events --entry-nanos 50 --byte-nanos 80 --cold-factor 1`):

| First cut | Longest delay by seed, s |
|---|---|
| 500 ms | 2.85, 1.87, 2.87 |
| 350 ms | 1.89, 1.93, 2.20 |
| **350 ms, and 850 ms at least until the next** | 1.70, 1.80, 1.87, 1.90 |

The result is bimodal. If the next tick's cut arrives before the round's last reply, it replaces the cut that the round was to prove,
and a whole tick is lost. `new-hour` takes 1.84 s in two seeds.

*Wrong guess:* that steps alone were the limit, so that names would do. With names, one round and the costs of 0.4.0, the first events
still took 4.8 s, and 2.2 s with a cheap leader. A first report of names exceeds a burst of datagrams and uses TCP, and among hundreds of
sites one always loses a last segment. Locators make it fit the routine lane, whose losses are repaired in one round trip.

*Wrong guess:* that the overshoot of entries at 4,000 sites (14 million against 7.4 million later) came from the young borders. Sites whose
sessions had been replaced reported before their new session's first plan, under the initial limits. A site now waits for that plan.
With 1,200 modelled sites on real coordinators, the peak is then 2.33 million against 2.25 million.

## Few events

*Wrong guess:* that small clusters are easier. I tuned at 400 sites with about 55,000 events/s each. With fewer events the first cut's k-th count is
below 30, and each tick ranks keys that did not exist in the last. Every cut then needs a round, and the next cut replaced it before its proof.
`first-events --round-trips 300`, the mean of the longest delay in four seeds (six in the last row):

| Sites x events/s | 10 x 20,000 | 30 x 20,000 | 20 x 55,000 | 24 x 5,000 |
|---|---|---|---|---|
| 0.4.0 | 4.15 | | | 4.95 |
| Cuts 850 ms apart | 3.07 | 2.61 | 2.35 | 5.28 |
| The first round on the first cut, and the second cut 300 ms later | 3.53 | 3.44 | 2.50 | 5.16 |
| 1,100 ms apart, with a wider watch list and more names | 2.74 | 3.00 | 2.18 | 4.57 |
| 1,100 ms apart, without locators | 2.61 | 2.65 | 2.01 | 4.39 |
| **1,050 ms twice, then 850 ms** | 2.34 | 2.45 | 2.13 | 4.83 |

At 5,000 events/s the sites' borders are 0 or 1, so they send nearly every key in the bulk lane, and the replies wait behind those. That is open.

With the last row, 400 sites have their first proofs after 1.5 to 1.8 s in three seeds, and longest delays of 1.77, 2.52 and 2.05 s. So a later
tick can still be late there.

## A new leader

A new leader has no trends either, and its first round replaced every site's watch list. It now adds only the unproved keys to the
lists that the sites have (`InheritedRoundTest`).

## The cost of plans

A plan's targets are computed once for a ranking, and mapped to handles for each site in parallel. A ranking whose targets have not
changed visits no session. The watch list is refreshed only after a part of its horizon. Six rankings, 16 sites:

| Part of the horizon | IP bytes/s a site | Plans/s |
|---|---|---|
| 0 | 427.4 | 0.50 |
| **0.3** | 426.5 | 0.33 |
| 0.6 | 421.9 | 0.26 |

The planner was 28% of a simulated leader's time at 4,000 sites with k = 3, because it ran after each of a tick's three to five late batches.
It now skips those while the ranking stays proved. After a failover of 4,000 real sites it ran after every batch, and so did a full first plan for
each ranking at once. Both are now limited. These three changes have not been timed alone.

[Young cuts](young-cuts.md) continues this, with sparse counts, rankings by bytes and a slow leader.

## Rules in release 0.5

| time | step | class |
|---|---|---|
| 0 | A period's old counts get a last cut, so that its last events wait for no new proof. Ticks are skipped | `CutSchedule` |
| 0.35 s | Each site seals the first cut, between two ticks, and reports its 3k largest keys. It keeps that cut for a plan: for one tick, or for 3 s if it has omitted keys | `CutSchedule` |
| | The leader waits for nine tenths of those reports, or for a round trip. It plans without the sites that still have the old period | `RankingLeader`, `RankingPlanner` |
| | One plan sets the borders and the capacity, and makes up to 3k keys exact: those that reach 0.75 of the k-th count, or are within its noise | `YoungPlanner` |
| | Each site replies with a new cut. It holds that, and each later one that needs a round, until the proof. The next two follow at intervals of 1.05 s, and later ones of at least 0.85 s, which leaves each the time for a round, until they meet the ticks again | `CutSchedule` |
| 5 ticks | Until now every watched key was exact, because one cut shows no slopes. The forecasts take over | `Planner` |

The ordinary planner takes over earlier if over 4k keys stay unproved, as in flat traffic, and has a start that includes a lost site's counts.
A key that is new in a cut and ranked at once, like a regional video segment, costs that cut a round.

A round skips the sites that are already exact for its keys. It ends with the proof, when all its reachable sites have replied, or after its deadline once
nine tenths have, counting the skipped ones. The planner then waits until the log has those replies (`RankingLeader`). A new leader's rounds only add the unproved keys to the rules that the sites have, until its first proof
or for 2 s. While those rules prove a ranking, it replaces them for at most 1,000 certificates a tick (`PlanDispatcher`).
