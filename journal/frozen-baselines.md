# Frozen baselines

## Problem

The baselines of `benchmarks/wan` call the product's codecs, take its tick and pay its upkeep, and "exact counts" is the product itself. So each gain of
a codec moved them too. The benchmark had also changed since 0.4.0, which had never run on the changed one.

## What changed since 0.4.0

No rate, key, link, loss or price of a packet. The timing did:

| | 0.4.0 | Now |
|---|---|---|
| A site's read of a cut | Up to 20 ms | Up to 100 ms, and 300 ms in the first 5 s from empty |
| The leader | 150 ns an entry for each frame | That for reports only, half for a plan, 160 ns a byte, and three times as much while cold |
| The phase of time 0 in the tick | Fixed | By the seed |
| The store | | Spills, and then finds no key by locator. 0.4.0 has no locators |
| A site that looks for new events between cuts | Sees none | Samples them. 0.4.0 does not look |

I ported the first three to a copy of 2d298932. Seed 1, IP bytes a second of a site, or kB in all:

| Scenario | Sites | 0.4.0 | With today's timing | 6e41dfd4 | Best baseline of 0.4.0 | With today's timing | Exact counts, both timings |
|---|---|---|---|---|---|---|---|
| `six` | 24 | 418 | 428 | 442 | 535, exact counts | 557 | 535, 557 |
| `one` | 50 | 165 | 173 | 172 | 169, exact counts | 165 | 169, 165 |
| `rankings-32` | 12 | 2,533 | 2,574 | 2,495 | 2,034, increment streams | 2,055 | 3,004, 2,990 |
| `live-channels` | 50 | 1,163 | 1,177 | 637 | 781, zero slack | 898 | 1,161, 1,174 |
| `from-empty`, kB | 50 | 30.3 | 30.1 | 33.1 | 20.8, zero slack | 22.9 | 30.8, 30.2 |
| `create-five`, kB | 24 | 255 | 242 | 202 | 238, shared zero slack | 223 | 258, 254 |
| `one-window` | 24 | 395 | 395 | 413 | 395, exact counts | 397 | 395, 397 |
| `four-windows` | 24 | 542 | 540 | 541 | 504, increment streams | 511 | 541, 542 |
| `regional` | 30 | 50 | 60 | 73 | | | |
| `drifting` | 30 | 71 | 81 | 95 | | | |

- *Wrong guess:* that `one` had risen by the shorter tick. Its far sites gave it a tick of 1 s in all three runs. The rise is the timing, and the spread of seeds.
- `regional` and `drifting` have ticks of 1.5, 1.25 and 1 s in the three columns, which explains their rise. The leader takes a report's age for the round trip, so
  reads of up to 100 ms make links of 80 ms look longer than the 100 ms that allow a tick of 1.25 s. With [that tick](long-tick.md) they cost 60 and 83.

## Options

| Option | Verdict |
|---|---|
| A frozen copy of the codecs in the benchmark | It would need the planner and the link too, for "exact counts" and the upkeep: all of 0.4.0 |
| Build 0.4.0 in each run | Half an hour of one core for figures that never change |
| **Record the figures** (`TargetTable`) | Chosen. Each is the lower of both timings, so that the ratios do not gain from the new one. They hold for seed 1 and the table's sizes, so `--targets` refuses options that change a scenario |

`--targets --baselines` prints the baselines in today's coding beside them. That ratio is what the adjustment factors themselves gain.

## The methods in release 0.5

| baseline | method |
|---|---|
| Exact counts | The product itself with `exact_counts`: zero slack in its own coding and transport, with the scenario's loss and faults |
| Zero slack | The exact count of every watched key in every tick, and a border for the rest |
| Shared zero slack | The same, with all rankings in one report as in the product: a key is named once a link, and one ranking's increments predict the others' counts |
| Increment streams | The same, but rankings with one key, filter and weight share one stream of increments, and the coordinator remembers what will expire. It pays to split the increment of a tick in which a pane ends |
| Textbook offsets | Babcock and Olston with constant offsets, extended to the order, with local repair and at most one round a tick |
| TPUT | Cao and Wang's three phases in every tick, with pushed reports and thresholds weighted by site |
| Per-tick deltas | The increase of every count of a Zipf catalogue, at its entropy, for one ranking only |
| Forwarding | The compressed key of every counted event, for one ranking only |

All but the first run in lockstep on the same rates and drift, with the product's tick and without delay, faults or a limit on bandwidth.
They call the product's estimator, report codec and key compression, and pay for expiry and for exact, unrounded weights. Their rankings
share datagrams, and they are charged the product's retransmissions and upkeep. The tail, and zero slack's first watch list, are free.

The `floor` is an estimate of the least that a protocol with one datagram a tick could send, not a proved bound. It knows all rates,
the true order and what expires, and needs no plan, round or upkeep. It names the first k + 1 keys once a link. Each site reports them
at the entropy of their noise, to a resolution of the gap to the nearest neighbour over the number of sites.
