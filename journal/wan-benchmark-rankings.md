# A WAN benchmark with several rankings on the traffic of load

## Problem
The [first benchmark](wan-benchmark.md) had one ranking, its own generator and free computation. It said 47 to 67 bytes/s a site and
almost no rounds. Six rankings on 400 real sites cost 750 to 930 and had 0.42 rounds/s, and nothing said where those came from.

## Traffic
| option | verdict |
|---|---|
| The events of `load`, one by one | 11.5 billion for 8 minutes at 400 sites. The recount of `load` does 5 million a second for each ranking and core. Not tried |
| The old generator, once for each ranking | The rankings would have independent noise, so sending an increment once could not be measured |
| A list of changes for each cut, applied to each ranking's counts | The old design. Its work grows with the rankings, and only the latest cut can be read |
| Cumulative counts for each projection, in copy-on-write chunks. A cut is the difference of two snapshots | Chosen. Windows over one key share everything, a pane is a reference, and cuts are immutable, so reads may take simulated time |

Sampling is 9% of a run and the checks 7%. About 60% is the protocol's own work for each entry, and the rest its reads of the cuts. The
aim was a minute for 100 sites and 8 simulated minutes. It is missed: 4 minutes took 77 s on a busy machine. Bytes per site are the
same at 30 sites (750) as at 100 (753) and 400 (722), so 30 sites for 2 minutes, which take 20 s, are the way to iterate.

Three things had to be modelled that the old generator left out:
- **Large objects of low rank.** By bytes, an object of rank 8,000 can be in the top 100. Objects are chosen by share times size.
- **The tail of a young ranking.** `errors` gets 300 events a second, so its border is 0 at first and every key must be sent. The first
  rule gave a tail event a key if it weighed 0.01% of the total. 35% of that ranking's searches went lower, so the site's last search
  threshold counts now too. That changed the cost of creating five rankings by 1%.
- **Statuses in the flash crowd.** They were all 200 at first. The test against the real stream found 15% too few 404s.

## Agreement with real sites
The protocol of 15f7ca6, 400 sites, modelled computation. The real figures are one run each, on 50 machines.

| | real | benchmark | within 15% |
|---|---|---|---|
| Six rankings, last four minutes: IP bytes/s by half-minute | 750 to 930 | 720 to 895 | Yes |
| Messages/s | 1.6 to 2.1 | 1.6 to 1.9 | Yes |
| Rounds/s | 0.42 | 0.45 | Yes |
| Entries | 690,000 | 711,000 | Yes |
| The first two minutes of five new rankings | 460 kB | 436 and 443 kB | Yes |
| Their delay: `default`; `errors` | 4.8; 13.9 s | 3.0 and 3.6; 17.7 s | **No** |
| Later delays | 2.1 to 2.6 s in 7 of 10 half-minutes | 1.96 to 2.18 s, above 2 s in 4 of 11 | Just; **too rare** |
| `default` alone, third minute: IP bytes/s; messages/s | 150 to 160; 1.0 to 1.1 | 179; 1.08 | Just (12 to 19%) |
| Its longest delay | 1.93 s | 1.59 s | **No** |
| From empty: bytes; delay | 30 kB; 3.1 to 3.5 s | 30 kB; 1.9 to 2.0 s | Yes; **no** |
| The leader is killed (100 sites) | 2.18 s | 2.33 s | Yes |
| A replica is down: more IP bytes/s | 60 to 80 | 122 | **No** |
| `default` beside 4 and 8 floods (2 sites) | 5.1; 10.3 s | 4.2 and 5.2; 16 and 24 s | One of two; **no** |

So bytes, messages and rounds carry over, and **delays are 0.1 to 0.5 s too short**, or more than a second from empty. The model has no
cold JVM, disk, Raft or garbage collection. The leader's protocol class took 0.23 core here, and the real process 0.75. Raising the
modelled time until the delays agree was rejected: it would fit one number with a constant that means nothing. A margin of 0.3 s is
needed before a simulated 2 s means a real one.

Not reproduced at all: 10 to 12 s after silently dropped connections, and 10 to 44 s after the sites' power returns (2.4 and 2.6 s
here). The reachable ranking was not blocked by a lost site's dormant keys either, as it was in the old generator's video with equal
audiences. The one-ranking figures agree with the old generator's: 46, 66 and 235 bytes/s against 47, 67 and 222.

## Where the bytes went
`six`, 400 sites, 722 IP bytes/s: 562 of payload, 26 of frame headers, 79 of packet headers, 55 of retransmissions and upkeep. In this
run the indexes of repairs still counted as entry changes.

| ranking | sum | exact counts | repairs | expiry | entry changes | names | coverage | plans |
|---|---|---|---|---|---|---|---|---|
| `heavy` | 146 | 79 | 29 | 0 | 9 | 16 | 7 | 5 |
| `hot` | 116 | 45 | 4 | 25 | 10 | 28 | 3 | 2 |
| `clients` | 94 | 79 | 0 | 11 | 0 | 1 | 3 | 0 |
| `errors` | 86 | 2 | 9 | 7 | 23 | 41 | 4 | 1 |
| `hour` | 62 | 30 | 4 | 0 | 6 | 17 | 3 | 3 |
| `default` | 58 | 33 | 3 | 0 | 6 | 13 | 2 | 1 |

A count took 5 bits, 10 when a pane expired, and 23 by bytes. A name of 64 bytes took 48.

## What caused the rounds
The guess was new video segments that nobody watched. That cause had no round at all. Of 60 rounds, 57 were in `hour` and `heavy`, and
`default`, with the same counts as `hour`, had one. In nearly every one a growing key ran into a finished segment. The planner
assumed that a window loses its mean share in every tick, also while it was still filling, and only for growing keys. So it expected a
growing key to stand still, and left it slack. 60 sites, the four rankings of paths, one run each:

| | rounds/s | messages/s | IP bytes/s |
|---|---|---|---|
| 15f7ca6 | 0.317 | 1.68 | 535 |
| No decay until something has expired | 0.017 | 1.27 | 483 |

## Baselines
They now pay for expiry and weights, share datagrams between rankings, and are charged the product's retransmissions and upkeep.
The lockstep zero slack still cost 24% more than the product on six rankings. Eight settings of its three constants gained at most 1%
there. But the product with `exact_counts` is zero slack too, and cost 2% *less* than without. So that is a baseline now, and usually
the best. IP bytes/s, 100 sites, seed 7, the protocol of 15f7ca6:

| | product | exact counts | zero slack | shared zero slack | floor |
|---|---|---|---|---|---|
| Regional | 46 | 93 | 101 | 101 | 32 |
| Drifting | 66 | 99 | 106 | 106 | 32 |
| Flash crowd | 235 | 251 | 327 | 326 | 103 |
| Drifting, 1 min | 156 | **155** | **154** | 185 | 42 |
| Drifting, 5 min | 129 | 132 | 137 | 137 | 37 |
| Drifting, 1 h | 73 | 106 | 109 | 107 | 32 |
| Drifting, 1 h by bytes | 100 | 256 | 279 | 280 | 33 |
| Six rankings | 752 | **740** | 933 | **707** | 134 |

A second wrong guess: remembering every increment was expected to make expiry free. Ticks are not aligned with panes, so the increment
of each tick in which a pane ends must be split. With steps of 2 s that costs more than the unknown expiry did.

The floor is far below everything because it sends counts only to the resolution that the gaps need, and knows the gaps in advance.
It shows the headroom in the counts, not a reachable figure.

### With the coding of format 3
The lockstep baselines had copies of the old estimator and Golomb code. They now drive a real `Certificate` with exact rules, `DiffCodec` and
`KeyNames`. That gives both ways to send an increment once. IP bytes/s, seed 9301, 40 sites (12 for 32 rankings):

| | product | zero slack | shared: increments predict each ranking's counts | increment streams: the coordinator remembers them |
|---|---|---|---|---|
| Drifting, 1 min | 152 | **142** | **142** | 170 |
| Six rankings | **411** | 729 | 594 | 586 |
| Four windows | 563 | 689 | 560 | **499** |
| 32 rankings | 3,223 | 5,276 | 3,177 | **2,645** |

Neither way is always cheaper, so both stay. Remembering wins with many windows over one key.

About 35 scenarios at 40 sites compared b093684 with 15f7ca6. One was much worse: a report above one datagram went to the bulk lane, so video
with 30 segments/s took 2.02 messages/s and 2.03 s, against 0.87 and 1.74 s in the commit before. Without that rule it takes 0.97 and 1.77 s. Three small
losses were left: 1 to 2 bytes/s under drift, 7 in a stable 1-minute window (repairs), and 3 at Zipf 1.2 in three of four seeds.

## Scenarios that were dropped
The old generator also had identical sites, keys that are large at one site only, evenly spread keys, a fixed number of ties, a staggered
start and the end of a flash crowd. `load` cannot generate these, and they went with it. Commit 15f7ca6 has them.

## The scenarios and the accounting in release 0.5

| group | scenarios |
|---|---|
| `cdn` | `six`, with counts 5 minutes old, and `six-old`, an hour old. `create-five`, `six-from-empty` and `six-15m` start empty with `default`, and create the others at 30 s. `one` and `from-empty` have only `default`, at 200,000 keys/s |
| `events` | `first-events`, `new-hour`, `hour-closed` and `hour-open`, whose grace lasts, have `default` and an hourly ranking at 200,000 keys/s. `five-created`; `crowd-arrives`; `sites-return`, in which 40 sites miss 310 s of a crowd; `short-outage`, in which they miss 20 s of counts that are a minute old |
| `failures` | A replica is down; the leader is killed, paused or loses power; all sites lose power |
| `isolation` | Beside `default`: 4 or 8 rankings of single-use keys (2 sites); 50 creations and deletions (20 sites); 250,000 equally active clients (2 sites on 8 Mbit/s). `old-segments` is `--workload replay` with 30 segments/s (18 sites) |
| `sharing` | One window against four on the same key; one ranking against 12 regional ones; 32 rankings over four projections; 100 over 20, of which the last is created at 45 s |
| `content` | Regional live channels (50 sites); `errors` alone, from empty and with a full window (6 sites); live video |
| `core` | One ranking over all time at 200,000 events/s and 80 ms without loss, with counts an hour old: `zipf`, `regional`, `regional-young`, `drifting`, `flash-crowd`. The groups below vary these |
| `windows` | 1m, 5m, 1h and bytes over 1h, on regional and drifting traffic |
| `lost` | 0, 1, 8 or 40 sites are cut off, in a flash crowd, with video, under drift and while they have locators; one with six rankings |
| `links`, `loss`, `paths` | Round trips up to 600 ms; 1% and 5% loss; bursts of loss, duplication, reordering, address changes, blocked UDP |
| `shapes` | Zipf 0.6 and 1.2, k = 10 and 1,000, 200-byte keys, exact counts, equally popular keys, 90% single-use keys |
| `large` | Six rankings at 4,000 sites; old segments at 400; 24 hours at 3 and 40 |

| keys | in the model |
|---|---|
| Objects | The 5,000 that have the largest share, by requests or bytes, at any of 24 sites. Each replacement is judged anew |
| Video segments, the flash crowd | All |
| Clients | The 1,023 most active. They are drawn apart from the objects, and have no bytes |
| The tail | An event becomes a single-use key if it exceeds the site's last search threshold, or weighs 0.01/k of a ranking's total. Otherwise it only adds to the total |

A key of the tail never recurs, so the cost is understated while a border is at a few events. The column `searches truncated` shows
how often a site searched below 0.01/k of its total. It does not apply where every key is modelled, as with floods and flat clients.

A site finds its keys by locator until its modelled tables are full, at the default `--memory-limit` for one ranking and at 2 GiB for several, and again once a window
has passed that spill. The tail collides with no locator.

A ranking's key is `key`, `target`, `path` or `client`, or includes `request_id`, which differs in every event. Conditions are on
`status`, the weight is `bytes`, and `sites=N` selects one of 12 regions. No event is late, and sites acknowledge continuously.

| `--computation` | the leader | a site |
|---|---|---|
| `modelled` (default) | Each frame takes `--entry-nanos` for each of its site's entries, or half as much for a plan, and `--byte-nanos` for each byte. A run depends on its seed and the JDK's release alone | A read of a cut takes up to 100 ms |
| `measured` | Each call takes its real time, without garbage collections. Use an idle core | The same |
| `none` | No time | No time |

The leader has one core, and its messages and timers wait while it computes. A commit takes 10 to 25 ms. A leader's first second of
modelled work, and a site's reads in the 5 s after its first event, take up to `--cold-factor` times as long. The defaults reproduce release 0.4.0
on 400 real sites. Successive seeds spread an event over the phases of the tick.

### Columns

Costs are per site and second, in both directions. A frame costs 45 more bytes as a datagram. On TLS it costs its length prefix, a
packet header, 22 bytes a record, 52 bytes for each segment of up to 1,448, and a 52-byte ACK for every two segments. ACKs are never
piggybacked and frames are never coalesced. Lost sites count in neither costs nor delays.

| column | meaning |
|---|---|
| `IP B/s`, `socket B/s` | With and without the IP, UDP and TCP headers |
| `up B/s`, `down B/s` | The frames alone |
| `delay s` | The longest time from an event's acknowledgement to the commit of the first main answer that counts it. An interval has the events that were acknowledged in it |
| `current s`, `prefix s` | The same for the current view, unless that shows only a prefix, and for the proved prefix |
| `first proof s` | From a ranking's creation to the first answer with events of all its sites |
| `leader cores` | The real time in the leader's protocol class, over the simulated time |

The encoders mark their bits through `WireAccounting`. Unmarked bits count as frame headers.

| cause | bytes of |
|---|---|
| Coverage | The watermark, totals and window of each report |
| Exact count | Counts that are due in every tick, or that a round asks for |
| Repair | Counts that broke their rule, with their indexes |
| Expiry | Both kinds of count, in a report in which a pane expired. Compare the bits of each with those of an exact count |
| Entry change | Evictions, dormant keys, and the counts of new entries |
| Key name up, down | Keys in reports and in plans |
| Plan | Limits and rules |
| Packet headers | What the frames need on a link without loss |
| Retransmission and upkeep | All else: repeated packets, acknowledgements, heartbeats, handshakes, idle links to followers. The table of packets lists them, with those of lost sites |

A round is for a `border` that is too high, an `unwatched key`, the `slack` of a watched key, or a `late site` that lacks rules which
the leader has already chosen.
