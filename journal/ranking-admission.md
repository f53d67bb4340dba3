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
