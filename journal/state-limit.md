# Reachability at the state limit

## Problem

While the answer was blocked with `state_limit`, connected sites were flagged unreachable on and off. `blocked_reason` then
read `unreachable_sites`, for which Operations advises restoring or resetting sites, and neither helps.

## Cause

Temporary logging timed each report at the site and each expiry at the leader, with 3 sites and 16,000 or 17,000 keys of
4,000 bytes each. A full site takes 120 to 250 ms for a report, and up to 380 ms while it sends keys, because
`Cut.findLargest` copies and hashes every key that it returns. A tick also waits behind a reply. No timeout allowed for that.

| state | timeout that fired | after the tick | what happened |
|---|---|---|---|
| Keys are being sent | 1,000 ms | 1,061 ms | Reports ran back to back. The site's copy of the leader's clock lagged by about 670 ms, probably from a schedule that waited behind them |
| Ties above the borders (counts of 1 to 4) | Round trip + 200 ms | 383 ms | The leader had received a reply of that site 35 ms earlier |
| The same | Round trip + 200 ms | 616 ms | The site had sent the report 335 ms earlier, and the busy leader read it 4 ms after the scan |

The guess that the 200 ms timeout was the cause was half right: it applies only while the border is proved, which it is not
when all counts are 1. A stalled leader explained one of these three expiries.

## Changes

| change | gain by itself |
|---|---|
| A report is due 1 ms later for every 500 of certificate weight: 1 s at most, and 0 for an ordinary certificate | With four bursts and seed 70414, 4 expiries of running sites became 0 |
| `state_limit` takes precedence if the raised borders of the full sites leave rank k open by themselves | The reason stays while a site is killed. Before, it was `unreachable_sites` for those 5 s |
| A site asks its cut for twice as many long keys as its budget holds, instead of one for every 4 bytes | On 4 shared cores, the median report with 262 new keys took 342 ms instead of 665 ms |

The first two looked sufficient, and passed the scenario `state-limit` on 32 shared cores. So it was run with the whole cluster
and the checker on 4 shared cores, once each:

| code | expiries of running sites | result |
|---|---|---|
| Before | 42 | 19 `state-limit` findings |
| The first two changes | 27 until the timeout | Not every site was at the limit within 45 s |
| All three, without the order of ties below | 8 | Passed. Seven expiries were in the first 10 s of the burst, and the other reached no answer |

The third change had a cost. The cut's order of ties depends on the limit of the query, so ties displaced tracked keys whenever
the capacity was reached: `many-links` sent 171 MB instead of 137 MB. With tracked long keys first among ties it sends 144 MB.

`benchmarks/wan regional` is unchanged at 144.4 bytes a tick.

Two other options were not built. Giving `state_limit` precedence whenever a site is full would hide a lost site whose return does
unblock the answer (`lostSiteIsBlamedIfItsReturnUnblocksFullSites`). Pacing reports by weight at 80 a millisecond would allow a full site
one cut in 6 s.

## A block that outlived its cause

Once, `fast-links` stayed at `state_limit` although each site's 9,000 keys fitted. The same seed passed when repeated, so the
case was rebuilt in the deterministic test cluster. My first guess, that the watch list grew in small steps while keys trickled
in, reproduced nothing in 24 variants. The sites' byte counters then showed that one site had received the whole list at once.

That site was unreachable while it was still sending keys, so its raised border left thousands of ties open. The planner asked
for their exact counts, although the other sites had borders of 0 and were exact already. At its return the site got that watch
list first, had no room for its own keys, and kept its border for good. 18 of 24 timings ended so.

The planner now asks for no further exact counts while every reachable border is 0. All 24 timings then end `live`, with at most
85 watched keys instead of 12,067. Dropping the watch list of a full site was not built: beyond the limit it would be sent again and again.

## Many ties at rank k

With 60,000 ties, `many-links` had answers up to 4.6 s late long after its burst. The leader's thread took 90% of a core, and 37% of
that sorted the ties by key in each verification. Only the first k need that order, so the others are now sorted by count alone.
With the first form of that change, the same seed's largest delay alone on the machine was 1.13 s, against 2.70 s before; one run each.
The planner still builds a trend for every tie after each batch.

## What remains

- A site that is short of CPU can still be flagged unreachable in the first seconds of a burst, while its certificate is small.
- A report still copies every tracked key. Avoiding that needs another query in `Cut`.
- With ties above the borders, the leader keeps starting rounds that cannot end, two or three a second, and each takes a report.

## The black-box check

`state-limit` first watched the ties for 15 s, all of which the sites spent exchanging keys, so the short timeout never applied.
It now watches them for 45 s.

The rule `leader-rate` could not fire in `fast-links`, whose sites send 20.6 MB against a lowest threshold of 28 MB. `many-links` has
10 sites with 24 MB each, and fails if they send less than three times that threshold.

| `FlowController.MAX_BYTES_PER_SECOND` | peak over 2 s | worst window, as a share of the rule's threshold | findings |
|---|---|---|---|
| 100-fold, before the third change | 21.7 MB/s | 167% | 282 |
| Unchanged, three runs | 10.2 to 11.3 MB/s | 93 to 98% | 0 |

The unchanged product is near the threshold because each site may start with a burst of 1 MiB: 10.5 MB of the 12 MB that the rule
allows beyond the rate. With more than 11 sites the rule would need a larger allowance.

## At rest with many ties

After the change to the sort, the whole check had no late answer, but two versions of `many-links` flagged idle sites stale at a lag of
2,009 and 2,018 ms. The project's test suite shared the machine with that run, so its load cannot be told from the planner's work.
[late-reports.md](late-reports.md) has the causes.
