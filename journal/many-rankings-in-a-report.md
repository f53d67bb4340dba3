# What a report pays for each ranking

## Problem

32 rankings (eight windows over each of four projections) cost 2,495 IP bytes/s a site: 860 for counts at an expiry, 528 for other
counts, 265 for repairs and entry changes, and 170 for coverage and frame headers. The plan was one cumulative stream for each projection, with
expiry coded against values that both ends remember. A model gave that 17%.

Figures are bytes/s a site from `benchmarks/wan rankings-32` with 4 or 6 sites, seed 1, one run each. They are payload by cause, because
retransmissions vary from 100 to 290 between such runs. A cause varies by about 3%.

## What was built

| change | cause | before | after |
|---|---|---|---|
| A diff's events are predicted by the previous diff, and a quiet one takes one bit | Coverage | 91 | 38 |
| Rankings are runs of indexes, and a status has the changes of its event counts, equal ones once | Frame headers | 78 | 35 |
| A repair is numbered among the entries without a due count | Bits an index, in a trace | 7.2 | 6.2 |
| Stopped keys and drift at an expiry (below) | Counts and repairs | 1,504 | 1,431 |
| A tie key is an index | Entry changes | 84 | 61 |
| A raised border is coded against the planned one | Entry changes | 60 | 58 |
| The most precise increment (below) | Exact counts | 513 | 421 |
| A rising key's rate error stays out of its dispersion, and a repair without a guard has the scale of one event | Counts and repairs | 1,133 | 1,080 |

The last three rows have quantized counts, and the others do not. On seed 7, which no tuning used, the first four rows took payload and frame headers from 2,133 to
1,890, and the last three from 1,683 to 1,567.

### Stopped keys

A trace of one site showed that half of the counts at an expiry of the 1-minute window were constant: video segments that had ended.
A stop was not recognized in a tick with an expiry. Such a key kept a slope of one event a tick and a loss of two a pane, which cancel,
so no residual corrected either and it stayed due. Even a key with no slope stayed due, because a share that rounds to no event never decayed.

The trace also had repairs in series. A count that drifted out of its guard over 25 panes set the key's share as if one pane had caused all of it.

| counts and repairs of a 1-minute and a 5-minute window | paths | 404s |
|---|---|---|
| Before | 190 | 97 |
| A stop is recognized at an expiry, and ends the share | 168 | |
| Drift leaves the share | 181 | |
| Both | 158 | 94 |
| And a pane of fewer than 10 events leaves the mean share | 157 | 89 |

Returning every sparse key to the mean share gave nothing more. With weights, a stop went unnoticed for another reason: the segment's rise had been learnt as
noise. Two cruder fixes doubled the repairs (45 to 113 and 94 bytes/s for three rankings): taking any unchanged count of a rising key for a stop, and not learning during its allowance.

### The most precise increment

Most of the model's 17% was not from memory: its counts fell from 617 to 396, and its expiry only from 297 to 281. Each ranking paid again for
its own rounding, since it was coded against the first increment in the frame, however coarse. The increment is now the precision-weighted mean of all
that the frame has stated, so coarse then fine costs about as much as fine then coarse, and no order needs choosing.

Scaling the increments for a neighbour that counts up to a quarter fewer events serves overlapping filters and late events. In `rankings-100` exact counts were
2,722 before, 2,284 with a tolerance of 1/64, and 2,193 with 1/4 or 0.6. A repetition with other frame boundaries gave 2,348.

## Remembered expiry: prototyped, not built

The prototype replayed one site's reports and summed ideal code lengths. For each projection it kept each key's cumulative count on the axis of progress,
where a window's start is its progress minus its total, so it needs no clock and late events only cost bits. *Cuts* interpolates a pane's end between two remembered cuts.
*Chain* also remembers what a shorter window's expiry has shown, which a longer one then gets free.

| counts at an expiry, with quantized counts | no memory | cuts | chain | the better of both for each window |
|---|---|---|---|---|
| paths | 105 | 94 | 90 | 83 |
| bytes | 229 | 220 | 229 | 220 |
| clients | 115 | 92 | 51 | 51 |
| 404s | 66 | 57 | 57 | 51 |
| all | 515 | 463 | 427 | 405 |

That is at most 110 bytes/s, or 6% of the total. The reasons:

- A pane ends within a tick, and that split has a sixth of a tick's variance. So a remembered pane of 2 s saves at most 2 bits.
- A lone window states growth minus loss as one number, and the growth is still unknown. A lone 1-minute window gained 2 of 87, and a 5-minute one 0 to 2 of 11 to 15.
- Two thirds of the 1-minute window's due keys had no usable history.
- 64 of the 110 are the clients, and 45 of those their 2-minute window, which has the same panes as the 1-minute one. Few clusters will have both.
- `six` ends before its 5-minute windows expire anything that was reported.

The price would be 25 to 100 kB for each site and projection, which is 0.2 to 0.8 GB at 400 sites with 20 projections, in every replica and snapshot. It is also state across
rankings, which a copy or a journal record of one ranking cannot use, and which orders a site's reports for the parallel decoder. The prototype's variances were rough, above all for
weights, so a tuned one may gain more. It would be replicated state of one session, reset by the next, with a budget from the leader.

Rejected by arithmetic: stating each pane's count when it closes makes its expiry free, but costs a lone window 7.7 bits where it now pays 5.3.

## What else gave nothing

| idea | result |
|---|---|
| A ranking with an expiry also states increments | 1 of 1,508 |
| Tables for a mean between two steps | 7 of 1,507, for 70 more tables |
| Undoing the rounding of the subtracted pane in the prediction | 1 of 1,501 |
| Filling frames greedily, not by halving | 0 to 0.1 of 4 frames a second, and 1 of 12 with 100 rankings |
| Golomb codes for the gaps of indexes | 0.2 bits of 6.2. Uniform indexes need 5.7 |
| No tie key while keys are only deferred | Not separable from the noise |

## Result

With the quantized counts, the model of names and the fewer packets of the same release. IP bytes/s a site, one run each.

| | before | after | target |
|---|---|---|---|
| `rankings-32`, 12 sites | 2,495 | 1,816 | 1,900 |
| `six`, 20 sites | 447 | 419 | 340 |
| `four-windows` against `one-window`, 12 sites | 529 / 400 = 1.32 | 430 / 337 = 1.27 | |
| The same on real processes (`benchmarks/kernel-counters SCENARIO 3 60`) | 467 / 322 = 1.45 | 395 / 252 = 1.57 | 1.5 |

The real ratio rose because one window fell by more than four did. That run starts empty, so its 10-minute and 1-hour windows are 2 to 3 minutes
old and as contested as the 2-minute one. An earlier figure of 2.3 could not be reproduced.

`rankings-32` still has 537 for counts at an expiry, 430 for other counts, 187 for names, 171 for repairs and 268 for packets. Its longest delay was 2.11 s in this run, against 1.92.
These changes give `six` about 12: it has few rankings, and three of its four projections have only one.

### CPU time

A scratch program coded eight windows of 330 entries, 130 of them exact or narrowly guarded, on a busy machine. The figures are the thread's CPU time
in ns an entry: the range of three runs' best passes.

| | encode eight | decode eight | encode one | decode one |
|---|---|---|---|---|
| Before | 28 to 31 | 48 to 55 | 28 to 30 | 48 to 50 |
| With these changes and quantized counts | 32 to 35 | 58 to 59 | 26 to 27 | 53 to 54 |
| And no square root to find that a guarded count is not due | 33 to 35 | 52 to 55 | 26 to 28 | 46 to 48 |
