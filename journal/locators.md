# Locators

## The problem

Live video adds 30 keys a second, and nearly every site sees each of them. Few are ever ranked, but every site that tracked one sent or received
its name: 724 of 1,161 IP bytes a second in `live-channels`. A locator takes 3.2 bytes in a sorted list, and a name there 23.5.
[The entry of format 5](entry-of-format-5.md) has the verifier's rules. This file has the question that they leave open: when to use a locator.

## The decision

A locator saves the name of a key that is never ranked. It costs a round if its key is ranked at once, and it gives no lower bound if its site is lost.
So it serves **keys that are new and far from the ranking**, and nothing else.

| Who | Rule | Without it |
|---|---|---|
| Site | The first report names the largest third of its keys | With locators alone a start took twice the rounds: about 98 kB in `five-created`, against 68. Naming half took 72 to 95 |
| Site | It names a rising key, unless it has no events for most watched keys | A key that rises everywhere cost a round that a name avoids. Thresholds from the watched keys' median or lower quartile failed, because regions differ |
| Site | It names a key that still grows after 60 ticks, and all keys when it is idle | A retired site's locators would stay for ever |
| Leader | It marks a locator that may reach 0.95 of the k-th count before the next plan | A round for every ranked key. A ratio of 0.8 gained nothing |
| Leader | It pauses locators when they save no bytes (`LocatorBalance`) | `video`, where every new key is ranked, rose from 208 to 240 B/s |
| Leader | A pause keeps the existing locators | Ending them sent all their names at once |
| Leader | It pauses them below a k-th count of 3 ([later 2](young-cuts.md)), or with fewer than k keys | No name wins a tie against a locator, and a mark needs room that a border of 0 does not leave. The simulator found both stalls |
| Leader | It ends them while a site has spilled the ranking, or any key is dormant | A key known only by locator would need one round for its name, and one for its count at that site |

The last rule is the main limit. **Locators serve young counts, short windows and sites whose keys fit in memory.** An old count of the
CDN traffic has none, but it also adds few keys. Closed periods and queries use names only.

## The store

`LocatorIndex` maps locators to the ids of a dictionary in memory. The reader builds it, in the background, once a plan allows locators, and adds new keys at each cut.
The writer does nothing for it. It takes 120 ns and 5.8 bytes a key, and a lookup about 3 µs.

| Option | Why not |
|---|---|
| Hash the dictionary in each tick that needs it | The cost grows with the keys, not with the lookups |
| Build the index at its first use | That tick waited 0.6 s for 5 million keys |
| Search spilled runs | They are sorted by another hash, in the files of every release. An index file for each run would lift the limit above, and was not built |
| 24 bits | Among 5 million keys, 25.8% of the locators have a colliding key, against 0.12% with 32 bits. A lookup takes 8.5 µs |

## Measurements

`benchmarks/wan`, IP bytes of a site, in the same build with locators off and on. Each figure is the mean of its seeds.

| Scenario | Seeds | Off | On | Largest delay, off and on |
|---|---|---|---|---|
| `live-channels` | 2 | 1,130 B/s | 609 B/s | 2.12 and 1.93 s |
| `create-five --sites 24 --seconds 20` | 4 | 155 kB | 114 kB | 4.03 and 4.06 s |
| `rankings-32 --sites 8` | 1 | 2,441 B/s | 2,397 B/s | 1.90 and 1.89 s |
| `one --sites 12 --warm-up 0 --seconds 300` | 3 | 89.5 kB | 92.4 kB | 2.51 and 2.16 s |
| `one --sites 12 --warm-up 300 --seconds 200` | 3 | 138 B/s | 139 B/s | 1.67 and 1.55 s |
| `new-hour --sites 30` | 2 | 13.9 kB | 14.8 kB | 1.90 and 1.73 s |
| `regional --sites 30` | 4 | 73.3 B/s | 74.0 B/s | 1.19 and 1.20 s |
| `flash-crowd --sites 30` | 4 | 251 B/s | 250 B/s | 1.30 and 1.30 s |
| `channels-lost-1` | 1 | 475 B/s | 262 B/s | current view: 1.68 and 1.66 s |
| `young-lost-8` | 1 | 129 B/s | 178 B/s | current view: below 2 s |

Single seeds misled: they showed `regional` 5% dearer and `create-five` 2 s slower, both within the spread of the seeds.

**Where keys last, locators only defer names**, and a young count costs 3 to 10% more. A requested name travels in a round's reply, which is sent twice, and the others follow
when the site spills. The window of `young-lost-8` contains that spill. With lost sites, the complete answer was blocked for 12.5% of the time instead of 11.3% in `young-lost-8`,
37% instead of 35% in `flash-crowd-lost-8`, and 6% instead of 10% in `drifting-lost-8`.

On real processes (12 sites, the `channels` workload, 40 s), a site's sockets carried 839 B/s, against 1,648 with 0.4.0.

A model had predicted 430 B/s for the first minute of `live-channels`. Of the 609, the payload is 326, and the rest is headers and repeated datagrams, with a round in one tick of three.
The first two minutes average 428.

## Wrong guesses

- **That the verifier was complete.** It was sound, but ranked locators have a lower bound of 0, so the threshold fell to 0 and the next round asked for every key: 1,614 names in
  `from-empty`. It now presumes a threshold from their estimates when it chooses the unproved keys. The proof does not use that threshold.
- **That a name and its locator are two candidates.** Both took a rank among the leaders, so the planner aimed at the wrong k-th count.
- **That dropping an unwatched name leaves it at the border.** Its locator's entry applies instead. The planner released each of two names once it was proved, and the rounds
  of one cut alternated between them. The simulator found it. A site now keeps such a name until its next cut.
- **That every unwatched name is exact under borders of 0.** Not where a locator has a count. The planner then asked for nothing, and the ranking stayed blocked. It now watches such a name.
- **That lower borders would pay once entries are cheap.** Half the border saved 10% in the first minute of `live-channels`. But lowering it sooner while locators are on raised the
  first two minutes from 428 B/s to between 449 and 562, because the sites sent more keys.
- **That locators would shorten a start.** In `create-five` they save 40% of the bytes for keys, but add a sixth to the rounds.

## A pause while the sites were idle

`LocatorBalance` charged 5 bytes in every tick, with or without events, so an idle ranking paused its locators with a plan that saved nothing.
With three rankings at a low limit on entries, the others used that message to shorten their watch lists, the shares of the limit changed, and two more
plans adjusted the capacities: three messages in 2.5 s, where the simulator allows two in 6 s. A tick without events now leaves the balance unchanged.
Not refreshing the other rankings for a pause would still have sent one plan for each ranking.

## Checks

`checks/model/locators.pml` explores the rules with colliding keys, and each of six planted faults fails it. Half of the simulator's seeds use locators of 4 or 8 bits, and
the others keys that are long enough for full ones. It checks each locator's bound against the true counts, and each proof against a second verifier. Seven planted bugs concern
locators. Six fail in the first two seeds. A dormant name that is bounded by its locator fails only in seed 51 of the combined ones.

## Rules in release 0.5

| a site sends | for |
|---|---|
| A locator | A new key of 17 to 255 bytes above its border |
| The name at once | The largest k counts of its first report, but no sums of weights unless it has at most k keys. The largest rising keys, up to 1,200 bytes a report, unless most watched keys have no events here. Those can be ranked before a plan arrives |
| The names under a *marked* locator | The rule that requests them. They start watched and exact |
| The name when the link has room | A key that still grows after 60 ticks, and all keys while the site is idle or locators are off. A lost site's locator leaves its key uncertain by its whole count |

The planner watches a locator like any key, and marks it when it may reach 0.95 of the k-th count before the next plan (`NamingPolicy`). For a watched name, a site
without an entry gets the marked locator (`PlanBuilder`), and states an exact 0 until it has events. If that entry is above 0, the next plan has the name.

| locators are | while | because |
|---|---|---|
| Off | A reachable site has spilled any of the ranking's counts | Runs cannot be searched by locator, so a key that is known only by that would need two rounds |
| Off | Keys are dormant | Only names become dormant |
| Paused: no new ones | A site has half of its capacity | A key can have both entries |
| Paused | The k-th count is below 2, or most tracked keys are near the ranking | Nearly every key would need its name |
| Paused | They have recently saved less than 5 bytes a tick (`LocatorBalance`) | They are tried again for young counts, and every 10 minutes if keys change |

`LocatorIndex` finds a dictionary's keys by locator, for all rankings. Queries and a background task extend it, so the writer does no work for it. It is not stored,
and is built only while some ranking has no runs. A key then takes 6 bytes more. Runs are sorted by the log's own hash, so for a key that only they have, a cut gives their largest count as a bound.
