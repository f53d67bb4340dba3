# Reports for rising keys, windows and weights

All figures are from the WAN benchmark with datagrams, seed 1, one run each, per site and tick.

## Rising keys
A new segment passed the border with a guard of an eighth of it, and each one near rank k then needed a plan. Now an entry has
an allowance of 30 exact reports, which is what a plan would cost. Both ends derive it, so it costs one bit when the key is added.

The first version still sent a plan in 56% of the ticks of `video-spread`. The initial slope took the whole count for one tick's
growth, so every segment seemed about to pass rank k; and a key that was just above the border was not marked as rising.

| `video-spread`, 12 sites | messages | wire bytes |
|---|---|---|
| **everything** | 1.10 | 129 |
| the first slope takes the whole count | 1.27 | 136 |
| no allowance after a jump of the rate | 1.52 | 148 |

## Regional keys
A site that has no event of a key cannot bound it tightly without being told its name. So each regional key that comes near
rank k costs a plan, and no protocol avoids that. What can change is how many come near: with borders at half of the k-th
count, every segment with 40% of it does.

| `live-channels`, 50 sites | messages | wire bytes |
|---|---|---|
| borders fixed at 1/2 | 2.22 | 385 |
| fixed at 1/4, 1/8, 1/16 (an earlier cost model) | 1.69, 1.56, 1.49 | 417, 394, 529 |
| **halved while plans keep naming keys** | 1.58 | 429 |

That trades 11% more bytes for 29% fewer messages. The first version kept its count of named keys after a halving, and so
halved three times at once. The second counted a cold start's names too: on 12 real sites at 5,000 events/s it then sent 797 bytes a second
in the third quarter-minute, against 169 with each plan counted as at most ten keys. The table is from before that limit, which changed it little
(1.66 and 423 on seed 21). For keys that are large at one site each, some 3,000 names cross each link either way. Naming keys by fingerprint would cut both cases, but needs a second border and a query by fingerprint, and was not built.

Compressing a plan's keys against those of earlier plans, and leaving exact sites out of a round, were not measured alone.

## Windows
Both ends subtract the expired share from each estimate. Under drift a key's part of the expired pane is far from that mean, and
the slope filter took the difference for a change of rate.

| `window-5m-drifting`, 16 sites | report bytes |
|---|---|
| **everything** | 131 |
| the slope learns from the expiry's residual | 185 |
| the code does not adapt within a report | 138 |

| exact at expiry, `window-1m` and `window-5m`, 60 sites, 400 ticks | report bytes | rounds |
|---|---|---|
| no key | 76, 43 | 18, 25 |
| guards below 5 deviations | 79, 44 | 18, 20 |
| **guards below 16 deviations** | 107, 48 | 6, 7 |

Those three rows had a term for the noise of a whole pane in the forecast. It made plans more frequent and rounds no rarer, and was removed.

## Weights
The dispersion (variance over mean) of each entry is the mean of its last seven squared residuals, so nothing is sent. An exact
count of bytes takes about 3 bytes against 0.75 for requests. Rounding contested counts to a thousandth of a deviation would save
an estimated 45%, but anchors would no longer be exact. Not built.

## Cheaper plans
With datagrams a plan's message costs 45 bytes, not 130. Charging 100 instead of 200 saved about 1.4 bytes a tick on drifting traffic
and 3.7 in the flash crowd (100 sites, two seeds), but more than doubled the rounds on young counts. It is now 130. Shorter horizons are the only
form in which "exact only around a predicted crossing" was built.

## The check for divergence
The digest is a running hash of each change, seeded with the estimator's constants and sample results. A build with other constants
fails every `Resume`. A report carries the digest's low bits in its padding, and one more byte only if it has counts: 16 bits in
each report would have been 3% of a site's traffic.
