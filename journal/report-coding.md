# Coding a site's rankings together

## Problem
Six rankings cost 713 IP bytes/s a site in the WAN benchmark ([where they went](wan-benchmark-rankings.md)). Three of them repeated the
same increments, each named the same keys, and rounds made 1.66 messages a second.

All figures here are simulated, with seed 1 and one run each. Differences below about 5 bytes/s are noise.

| `six`, 60 sites | IP bytes/s | messages/s | rounds/s |
|---|---|---|---|
| Before | 713 | 1.66 | 0.344 |
| One frame, an arithmetic code, shared increments, a name once a link, an expiry share for each key | 520 | 1.50 | 0.183 |
| And the planner: a forecast of expiry, one message for all rankings, shared exact keys, [rounded weights](rounded-weights.md) | 429 | 1.20 | 0.027 |

The parts of the first step were built together, and are separated only by attribution. Names fell from 100 to 33 bytes/s, a count of a
path from 5 bits to between 1.7 and 2.6, and a count at an expiry from 11.4 bits to 6.9.

| `six`, 30 sites | IP bytes/s | messages/s |
|---|---|---|
| All of the above | 443 | 1.20 |
| Without one message for all rankings | 446 | 1.29 |
| Without shared exact keys | 452 | |

## Sending an increment once
A ranking's count is coded against the increment that the frame already has. That is only a prediction, so no bound depends on it. The
alternative, one stream of increments for all windows, exists only as the baseline "shared zero slack". It must split the increment of
each tick in which a pane ends. It was not built into the product.

## Constants
`six`, 20 sites, 150 s, one change at a time from 420.5 bytes/s, 1.23 messages/s and 0.040 rounds/s. Those in bold were kept, the last as 0.3.

| | IP bytes/s | messages/s | rounds/s |
|---|---|---|---|
| **A plan costs 200 bytes, not 130** | 418 | 1.15 | 0.007 |
| Slope gain 0.02; **0.045**, not 0.03 | 421; 415 | 1.19; 1.17 | 0.027; 0.007 |
| **Expiry gain 0.25, not 0.5** | 416 | 1.17 | 0.013 |
| Borders at 0.65 of the k-th count | 423 | 1.26 | 0.033 |
| Eviction at 0.6 of the border | 433 | 1.21 | 0.027 |
| Twice the guard for unwatched keys | 418 | 1.20 | 0.027 |
| Guards of up to 11 deviations | 425 | 1.27 | 0.047 |
| Forecast bands of 1.5 deviations | 425 | 1.25 | 0.047 |

## What is left
On b093684:
- `default` alone costs 158 bytes/s in its third minute: 62 of headers and upkeep, and 57 for 85 counts of 5.4 bits, near their entropy.
  Those keys may cross within a plan's horizon. Only timed rules or more plans would make them fewer.
- Four windows cost 1.42 times one. Each pays for its own expiry.
- A start is mostly names: 151 of 291 kB for five rankings, 80 of them for `errors`, and 18 of 28 kB from empty. A name takes 31 bytes,
  nearly all random digits. Fingerprints for unwatched keys would remove most of that. They were not built: the leader needs another round
  to learn a name, and a lost site's fingerprint gives no lower bound.

A wrong guess: a first border of 1 from a fraction of 0.6 on blocked rankings of a single site. It starts at 0.65.

## The codes of due counts in release 0.5

| a due count | is coded as |
|---|---|
| Follows the same key's count in rankings of about the same events | The residual against the most precise increment so far (`SharedIncrements`). This only predicts: no bound depends on it |
| Expects few events, in a tick without an expiry | The number of events, with a Poisson distribution. For weights, whether there are any, and then the residual |
