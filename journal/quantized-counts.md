# Quantized counts and short plans

## The problem

Due counts outside expiries, repairs and plans were 254 of the 438 IP bytes/s of `six`, and 75 of the 171 of `one` (40 sites, seed 1). A watched key was either exact, at 5.4 bits a tick
and 11.3 for weights, or silent within a guard, with repairs of 16 bits. A cost model outside the product promised 24 bytes/s less in `one`, and about 80 in `six`.

All figures are from the WAN benchmark, in bytes/s a site. *Own* bytes are due counts, repairs, expiry and plans. Runs have 24 sites, 120 s and seed 1 unless stated, one run each. IP
bytes vary by 10 between equal runs, with the packets that happen to be lost, so own bytes were compared, and a plan's message was taken as 55 bytes.

## The design

- One scale of levels: exact, ten steps, and the guards. A step is odd, so a cell has no wasted value. The fixed precision of weights is gone, and with it the rule that was sent again to ask for an exact sum.
- A repair is rounded to a third of its guard, unless it is far beyond it.
- Each level minimizes report bits, plan bits and failed proofs. A plan is sent when the next tick would cost more than the average tick of a new one.
- A level that changes is coded by its position among the watched entries.

## Results

| Scenario | Own bytes, before | After | Rounds/s, before | After | Seed |
|---|---|---|---|---|---|
| `six`, 400 sites | 284 | 257 | 0.017 | 0.008 | 1 |
| `default` and `heavy`, 400 sites | 148 | 131 | 0.025 | 0 | 12 |
| `six`, final code | 304 | 256 | 0.025 | 0.033 | 21 |
| `one`, final code | 74.2 | 64.9 | 0 | 0.008 | 21 |
| `one` | 72.6 | 62.8 | 0 | 0.008 | 1 |
| `rankings-32`, 12 sites, 80 s | 1,658 | 1,161 | 0.163 | 0.113 | 1 |
| `flash-crowd`, 12 sites | 165 | 102 | 0 | 0 | 11 |
| `flat-2000`, 12 sites | 1,357 | 851 | 0 | 0 | 11 |
| `window-1m-drifting`, 12 sites | 108 | 85 | 0 | 0 | 11 |
| `drifting`, 12 sites | 30 | 18 | 0 | 0 | 11 |
| `live-channels`, 12 sites | 95 | 100 | 0.40 | 0.35 | 11 |
| `new-hour`, 12 sites | 269 | 258 | 0.50 | 0.58 | 11 |

Seeds 11 and 12 were used only for the last adjustments, and 21 for none. With 21, `six` went from 475 to 413 IP bytes/s and from 1.22 to 1.31 messages/s, and `one` from 171 to 157. The other rows were measured at several stages of the last adjustments. The figures after also have the finest shared increments and, in the rows of seed 1,
the expiry of stopped keys: about 8 of the gain in `six`, and at least 150 in `rankings-32`. `six` at 400 sites went from 446 to 431 IP bytes/s, from 1.19 to 1.37 messages/s,
and from a longest delay of 1.85 s to 1.82 s.

**The targets of 340 bytes/s at 1.3 messages/s for `six`, and 135 for `one`, are missed.** In `six` at 400 sites, 182 bytes remain for due counts. Of those, 75 are `clients`, whose gaps
are below one count a site, and most others belong to keys that cross within a plan. Two keys that cross at a speed of v fail a proof with a probability of about 4e/v for an error of e, and about ten pairs cross in a tick. So no event count
of theirs can be rounded, and each halving of the rounds costs one bit for each such sum of weights. The model had accepted 0.05 rounds/s.

## Each idea alone

| Idea | Where | Before | After |
|---|---|---|---|
| Rounded repairs | `one`, bits a repair | 15.4 | 12.5 |
| Changes by position | `drifting`, bits a rule | 11.3 | 7.5 |
| Guards above 6.5 deviations, mostly for unranked keys | `one`, counts and repairs | 61.8 | 54.9 |
| A flag for "no event" in rare weighted keys, with the next row | `heavy` alone, counts | 49.7 | 39.6 |
| No 30 exact reports for a slow new key | `heavy` alone; `one` | 39.6; 51.6 | 37.3; 51.7 |
| The order rule | `regional`, 12 sites | 11.7 | 8.6 |
| A horizon of at most 6 ticks, not 9 to 18 | `one`: own bytes; plans/s | 65.5; 0.13 | 61.7; 0.21 |
| A round charged 4,000 bits, not 15,000 | `heavy` alone: own bytes; rounds/s | 71.6; 0.007 | 67.3; 0.023 |

## What gave nothing

| Idea | Result |
|---|---|
| Slack that ends after a given number of ticks | 2 to 5% by the planner's own costs, net of its plan bits. Not built |
| Correcting the slopes' lag by the recent errors of the totals | 51.2 against 49.1 in `one` |
| A higher gain of the slope after a long silence | Repairs 3.6 against 3.7 |
| Twice the guard for unwatched keys | 1 to 2 less in repairs, 5 more in names |
| An unbiased dispersion for rare weights | 2 less in counts, 3 more in repairs |
| Sharing a message's charge among the rankings | 0.1 messages/s more for the same bytes |
| A term for keys that stop | Nothing beside the measured jumps |
| Coding weights as multiples of an object's size | About 1 bit a count by estimate, because 10% of the responses are partial. Not built |

## Wrong guesses

- An early plan was charged once a horizon. Long horizons then looked cheap, and `heavy` had 0.46 rounds/s. The charge now grows with how soon the plan is needed.
- The errors of one tick were twice the model's. Scaling all horizons by that made static rankings needlessly exact, so the scale fades with the horizon.
- Steps of 2 deviations were to take 0.9 bits, and take 1.7. They had replaced most guards, which also made decoding dearer.
- Rounding every repair hid that a key had started to rise, and let it land on another. `video` had 0.28 plans/s, not 0.04.
- Tuning on 24 sites gave 0.075 rounds/s and 2.02 s on 400. Lost reports there probably give a tick several verifications, each with its own near-tie. A round's charge now grows with the sites.
- The order rule had to repay its assignment, and was never used. A planted bug that the simulator no longer caught showed it.
- A fine step counted as slack to narrow while lost sites blocked the ranking, which made a round in every second tick.

## Cost

One allocation takes 3.4 ms for k = 100 on a loaded machine, at any number of sites. With 32 rankings that is 2.6% of a core. A site's reports in `six` have 441 due counts a second, not 464.

`benchmarks/replay --sites 12 --warm-up 40 --seconds 40 --measured-seconds 40 --copies 25` gave 156 CPU ns an entry before and 151 after, or 121 and 129 without the collector and the compiler.
That is one run each on a loaded machine, with other changes between the two builds, so it shows only that there is no large difference. The site's encoder was not timed.

## Rules in release 0.5

Guards and slack are multiples of the key's *deviation* at the site, so one plan fits sites of any size. That is the
square root of its expected growth in a tick, times its dispersion, which is 1 for counts and is learned from the
residuals for weights. An unwatched key's guard is an eighth of the border. An idle site has no guards, so the counts of
a cluster at rest are exact.

| level | the count is reported | and rounded by |
|---|---|---|
| Exact | In every tick | Nothing, also for weights |
| A step, of 1/16,384 to 2 deviations | In every tick | About the step |
| A guard, of 2 to 256 deviations, or no rule | When it leaves the guard | Up to a third of the guard. A count far beyond it is exact, because it may have landed beside any key |

The exact level ends a rounding at once, and a second report of one cut is never rounded. So a round gets exact counts. An idle site and a new period round nothing.

The planner projects each key's total from the certified slopes (`Forecast`), and measures how far off those projections are (`ForecastErrors`).
For a *horizon*, each key gets the level with the least sum of report bits, plan bits and the expected cost of failed proofs (`LevelChooser`).
Keys that may meet get no slack, or for weights a fine step, so they can change order without another message. A long horizon makes plans rare but more keys exact, so
the planner takes the cheapest of 4 to 300 ticks (`SlackAllocator`).

| `CostModel` charges for | bits a site |
|---|---|
| A plan | 600, and up to 1,600 for the leader's work, which is reached at 24,000 certificates in all |
| A round | 10,000 with few sites, rising to 77,000 at 400, and the leader's work of four plans. It takes 1,500, and the rest is for its delay |

A level that changes takes about 7 bits: its position among the site's watched entries, and its index in a move-to-front list (`LevelChangeCodec`).

In a window, counts grow between two expiries and fall at each. `ExpirySchedule` forecasts those steps from the earlier ones; a window
that is still filling loses nothing. A pane longer than 20 ticks is not forecast: the keys near others are exact in the tick in which it
expires, and a new plan follows. A key that is exact in a shorter window over the same events is cheaper to make exact, because
a report states its increment once.

| the leader sends a plan when | the site answers |
|---|---|
| the order is unproved: a *resolution round* for the exact counts of the unproved keys, or for a lower border | at once, at the same cut |
| the next tick would cost more, in reports and in the risk of a round, than the average tick of a new plan | in its next report |
| the sites are idle, and a ranked key is unwatched and has a range | in its next report |
| another ranking's plan goes to the sites anyway, and the slack has lasted half of its horizon | in its next report |

Late reports that leave a ranking proved start no planner run. From 6,000 certificates in all, a ranking's planner pauses between runs, for up to 0.5 s, but not before the first round after a proof.

The borders sum to half of the k-th count. While plans keep naming new keys, the borders halve, because a site's own keys are then cheaper
to send than those of all others.
