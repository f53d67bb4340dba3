# Bringing the WAN cost to the floor

## Problem

The plain protocol (constant offsets, a round on each violation) cost 1,031 wire bytes per site per tick on regional
traffic, 557 on identical sites and 1,352 in the flash crowd. A keepalive costs about 134.

## Each change alone

Each row removes one thing from the finished protocol. Cells are messages / wire bytes per site per tick in the WAN
benchmark: 100 sites x 200,000 events/s, minutes 2 to 12, seed 11, which was not used for tuning. The variants were
one-line patches. A plan more or less moves a cell by about 2 bytes, so smaller differences mean nothing.

| variant | regional, 1 h | regional, young | drifting | flash crowd |
|---|---|---|---|---|
| **everything** | 1.009 / 145 | 1.051 / 177 | 1.047 / 184 | 1.034 / 422 |
| no slope: the estimate is the anchor | 1.007 / 327 | 1.026 / 407 | 1.042 / 342 | 1.032 / 813 |
| no local repair: a violation reports the whole watch list | 1.009 / 202 | 1.036 / 264 | 1.041 / 248 | 1.039 / 515 |
| no look-ahead: slack from today's gaps, plans only after a round | 1.071 / 153 | 1.256 / 191 | 1.852 / 277 | 1.177 / 427 |
| fixed horizon of 30 ticks | 1.009 / 146 | 1.024 / 182 | 1.034 / 187 | 1.037 / 424 |
| an index with every exact count | 1.009 / 150 | 1.049 / 190 | 1.041 / 196 | 1.034 / 468 |
| keys not compressed | 1.009 / 149 | 1.051 / 176 | 1.044 / 183 | 1.042 / 452 |
| guards alone keep the order | 1.009 / 147 | 1.041 / 176 | 1.044 / 184 | 1.039 / 423 |
| no limit on guards | 1.007 / 146 | 1.054 / 173 | 1.064 / 173 | 1.037 / 416 |
| the same guard limit for distant keys | 1.009 / 149 | 1.056 / 177 | 1.047 / 190 | 1.054 / 428 |
| no eviction | 1.009 / 146 | 1.036 / 176 | 1.047 / 184 | 1.034 / 423 |
| borders sum to a quarter of the k-th count | 1.012 / 147 | 1.043 / 177 | 1.042 / 183 | 1.029 / 416 |

The slope is the largest gain, then local repair, then look-ahead, which is what saves messages. Eviction and the border
ratio bound state and do not show in bytes over ten minutes. The guard limit costs up to 11 bytes and buys progress with
lost sites.

## Units of slack

Slack is stated in deviations (the square root of the key's expected count in a tick at that site), in 4 bits. One plan
then serves all sites, and larger sites get more slack without a weight being sent. The best split for the repair rate
would go with the deviation to the power 2/3; the difference was judged too small to build. The same deviation picks the
code for residuals, and an idle site gets exact counts for free, since its deviation is 0.

## The order rule against guards

A rule on the difference of two residuals should need about a quarter of the repairs that two intervals need for the same
slack. It gains 0 to 2 bytes. Two reasons: the rule is one-sided, so only unfavourable sites report and each repair eats
reserve; and repairs are a small part of the cost, most of which is exact counts of contested keys. The first version used
the rule only for keys without drift, expecting drift to defeat it. That was worse than using it everywhere (178.8 against
174.9 bytes on young counts, seeds 3 and 4), and more code. The rule is sent only where the guards do not imply it.

## Guard limit and lost sites

8 of 400 sites lost, drifting traffic, counts 1 h old, seeds 1 and 2:

| limit, in deviations | ticks proved | longest block | bytes per tick |
|---|---|---|---|
| 11 | 98.0%, 95.0% | 1.1 s, 2.6 s | 185.7, 186.9 |
| 8 | 98.2%, 96.2% | the same | 186.3, 189.2 |
| **6.5** | 98.7%, 97.7% | the same | 187.7, 190.0 |
| 5 | 99.0%, 98.0% | the same | 189.7, 191.1 |

A key far from any other may exceed the limit, up to 1% of its gap: it will not swap soon.

On the final seeds one run blocked for 18 s, which no guard limit would change. A key at three times the rate of rank 100
came from far below, and five of the eight lost sites had never tracked it. Its bounds were 1,650,785 counts wide, against
about 1,400 for a watched key, and it gained 130,000 a tick. A longer watch list would make this rarer, at the price of
more entries; it was not tried.

## Tuning that mattered, and tuning that did not

On young counts, 50 sites, the first version ran 15 rounds in 400 ticks (1.11 messages a tick). The cause was slope error,
which the projection ignored. A slope filter that reacts sooner (half gain at 3 variances, not 8) gave 5.5 rounds, wider
bands (1.8 deviations, not 1.2) 6.5, and a term for slope error another cut from 5.5 to 3.5 at 100 sites. The order of the
residual code (1.4 to 2.6 deviations) and the margin of the next-tick check (0.2 or 0.7) changed nothing measurable.

## The residual code

The table above used an exponential Golomb code, at 6.3 bits a contested key against an entropy of about 5.5. On flat
traffic over 2,000 keys that was 16% above compressed per-tick deltas. A Golomb code with a divisor of 1.4 deviations
(40 sites, seed 11) took that case from 1,752 to 1,664 bytes a tick, the flash crowd from 428 to 414, and drifting traffic
from 182.2 to 181.6. Divisors of 1.1 and 1.8 deviations gave 1,682 and 1,671.

## Not built

- Plans that make a key exact only for a window around its predicted crossing. By estimate this halves the exact counts
  under drift, about 15 bytes, but needs timed rules in the certificate.
- Quantized residuals. A swap is decided by less than one count a site, so they would cause a round in 5% of ticks or more.
- Arithmetic coding of residuals: about 0.3 bits a contested key more than the Golomb code gains.
- A rule that lets a site make a fast-rising key exact by itself. With one new top-100 key each second (live video
  segments) a plan is needed every three ticks: 1.24 messages and 316 bytes a tick, the worst skewed case.
