# Room for 100 rankings

## Problem

A team made one ranking for each customer, reached the limit of 64, and could not create one for an incident. Before that, 32 rankings at 400
sites had filled the default of 4 million entries, and all of them were blocked, `default` too. 4,000 sites with six rankings need 14 million
at 6 entries a rank and site, and 400 with 100 need 24 million.

## The default limit

It was one entry for 1,600 bytes of heap, because a flood of single-use keys gives each entry a key of its own
(bugs/default-entry-limit-exceeds-heap.md). An entry's row has 48 bytes, and ordinary traffic has hundreds of entries for each key.

| Option | Verdict |
|---|---|
| One entry for 128 bytes, and nothing else | Fits, and brings that bug back. It was committed first, to allow measurements |
| Lower the whole limit by 9 for each distinct key | Not built. With all keys distinct the feedback has a gain of 9: an overshoot of 12% takes every ranking's share to 0 |
| Grant only the room that distinct keys could fill | Not built. 4 million over 24,000 certificates are 166 entries, so a start takes several rounds more |
| **Divide the heap a second time, at each ranking's own cost per entry** | Chosen. An entry costs 160 bytes and a distinct key 1,440 more, so the worst case is what it was |

A ranking's cost per entry changes slowly, and shrinking it leaves the cost alone, so nothing oscillates. The bound is soft: a share falls one
plan after the keys have arrived. The dormant keys are all distinct, and keep their old limit.

## Reserves

Max-min fairness already gave each of equal rankings its part. It failed when the parts were too small for all, and for one large k among small flooded
rankings. The simulator found a fault in each of my first two rules:

| Rule | Failure |
|---|---|
| Each ranking holds 6 x k entries a site, oldest first | An idle ranking with k = 100 starved one with k = 1 that needed the entries (3 of 600 seeds). Worse, rankings are often created before the sites join, and filtered ones use a fraction of the reserve |
| It claims only what it uses and a quarter more | With a limit that just held every key, that quarter came out of another ranking's keys (1 of 1,200 seeds) |
| **The same, but beyond an equal share only if it uses more or is at `state_limit`** | Chosen. The price is one block of 2 s for a ranking that first outgrows an equal share while the limit is contested |

With a limit of exactly their reserves, the WAN benchmark's six rankings at 25 sites were never blocked in 60 s, and used 55% of it (one seed). The docs
had advised twice as much.

## Where a creation is refused

In the state machine the check would be exact, but the links' rates are not replicated, and the tests of a contested limit could no longer create their
rankings. That state stays reachable, by sites that join or a lower limit, so it must stay tested. The replica that takes the request checks instead,
after its barrier, and counts the creations that it has admitted and not yet applied. Two replicas can admit one ranking too many.

A link is judged at 1 byte/s a rank; six settled rankings of k = 100 took 0.74. I considered refusing at half of the link, which is nearer to what 2 s
allows. But a ranking that filters by customer is idle at most sites, and nothing in its definition says so: 256 of those fit 256 kbit/s, and would have been
refused from 160 on. Measured traffic is no better, since it is highest just after other creations. So only what cannot fit is refused.

## Rules in release 0.5

`--max-tracked-entries` is one total for all rankings, which `EntryShares` divides by max-min fairness. A ranking asks for room to
double its largest certificate at every site, and for at least 6 entries a rank and site. Small demands are met first, and the rankings
that need more than is left get equal shares. So a flooded ranking is blocked with `state_limit`, and the others keep their room.
Those 6 entries are its *reserve*, into which it can grow, by a quarter with each plan, at any demand of the others. `RankingCapacity` refuses a creation without room for it, and
if the reserves outgrow the limit later, the oldest rankings get theirs first.

The heap is divided in the same way, and the smaller share applies. There a distinct key costs 9 entries more, so a ranking whose keys no two
sites share gets a tenth of the entries. This bound follows the keys by a plan; the one on entries is strict.

A share is divided evenly among the sites, up to 500,000 each. The dormant keys of all rankings may take half of the total again, or a twentieth of the heap's entries if that is less.
A key takes one more entry for each 128 bytes.

The replicated state keeps the entries within the limit:

| case | rule |
|---|---|
| The shares change | A share falls at once. It rises only by what no other ranking has been granted or still holds (`EntryGrants`), so a new ranking can wait a tick for its room. |
| An unreachable site holds more than its part | The excess is taken off the total before it is divided. |
| A report would pass the limit, because a site has joined or a larger capacity was in flight | It is not stored, and the site's session starts again with the present capacities. If that site has yet to shrink another certificate, the rankings that grew lose half of their shares until there is room. |
| The limit is lowered | No report adds entries until the sites have shrunk their certificates. Unreachable sites cannot, so while the total is above the limit, the others keep half of it. |
| A site is merged | Its entries are dropped, since no proof uses them. |

A deleted ranking's certificates stay for 5 s outside the limit, to decode the reports in flight.
