# Catching rare planted bugs without pinned seeds

Five planted bugs showed in so few seeds that each had a pinned one. A change to the product's frames or disk operations shifts every later
random draw, so the pins kept breaking: after one set of fixes, a search was still running after 17 minutes. A pin also showed only that
one seed catches the bug.

Each now has a `focus`: a few kinds of fault at short intervals, and a filter on the cluster that a seed draws. Measured once, on two threads of a busy machine:

| Planted bug | Focus | Runs that failed |
|---|---|---|
| Recover without syncing the page cache | No mirrors; crashes, also within a sync | 5 of 15 |
| Start after consulting one of two mirrors | Two mirrors; emptied disks and partitions | 4 of 26 |
| Acknowledge before a mirror has the group | One mirror; the same faults | 4 of 36 |
| Deliver a bulk frame before a routine one | Combined runs; loss bursts, low link rates and crashes | 2 in 240 s |
| Acknowledge a bulk report before it enters a batch | The same, with commit stalls for the crashes | 4 of 8 |

Copying a pinned seed's workload shape instead, without the low link rate, had found nothing in 350 runs.
