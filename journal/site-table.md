# Work for each site in each log entry

## Problem

A tick at 4,000 sites is about ten log entries, and most carry a few late reports or only a stale flag. Each of them visited every site of every ranking: for the free
units, the shares, the event counts, the merges and the readers' site list. Each verification then built three lists of all sites for a ranking, and sought the imprecise
sites among all entries whether or not anything was blocked.

## Design

Each ranking has a `SiteTable`: the header values of its sites in primitive columns, of which an entry reads again only the rows that it has marked. A proof copies the
columns that have changed, normally the watermarks and seal times. An answer is a view of those and of one shared array of flags.

| Option | Verdict |
|---|---|
| Running totals at each place that changes a site | Only for the units, which the limit needs between two reports. Maxima and the bisection of the shares need more |
| Persistent trees, and seal times in order, for strictly no work per site | Not built. A column of 4,000 is 32 kB, so a copy or a pass takes microseconds, against the 4,000 reports that a tick must apply anyway |
| **Columns, with marked rows** | Chosen |

The risk is a change that nobody marks: a replica that has loaded a snapshot would then differ from one that has not. So the protocol's tests and the
simulator build the table anew after every entry and compare it. Rare changes, such as a session or a retirement, mark all rows. The table is rebuilt when it is next read, and
the check of the limit does not read it, because a start alternates hundreds of sessions and reports in one entry.

## Measurements

A log of the WAN benchmark's cluster (k = 3, so that the entries hide nothing; half of the rankings with a window; 1% loss; one site down), replayed on one
thread through `CoordinatorProtocol.handleCommitted` and `AppliedState.captureNext`. The variants ran side by side at load averages of 90 to 240 on 32 cores, so
the times are CPU times of a crowded machine, and only the bytes are exact. Ranges are over three replays. Sampled answers were identical in all variants.

| Per second of the log | Apply, ms | Capture, ms | An entry under 4 kB, ms | Allocated, MB |
|---|---|---|---|---|
| **4,000 x 6:** before | 679 to 708 | 169 to 174 | 126 to 140 | 209 |
| The table and the totals | 344 to 749 | 22 to 45 | 44 to 106 | 197 |
| And answers as views | 296 to 419 | 10 to 15 | 21 to 33 | 113 |
| And the verifier's own table, with recycled rows | 247 to 389 | 9 to 13 | 10 to 30 | 47 |
| **400 x 100:** before (one replay) | 605 | 90 | 164 | 288 |
| The table and the totals | 441 to 541 | 30 to 32 | 61 to 79 | 280 |
| And answers as views | 382 to 471 | 4 to 5 | 26 to 37 | 152 |
| And the verifier's own table, with recycled rows | 356 to 461 | 4 to 5 | 21 to 33 | 71 |

What remains is decoding and storing the reports, and the verifier's loop over the borders. In a profile of a leader of 4,000 x 6 at k = 100, the table took 1.7% of the
samples, the views 0.3%, the readers' state 0.4% and the shares 0.2%. Explaining blocks took 1.8%, during a start in which every site was imprecise.

I expected the two scopes to redo all sums while a site is down. They did not: switching cost only that site's entries. The cost was the search for imprecise sites, which
a blocked ranking over all sites repeated at every verification. It now looks only at the unreachable and the full sites, unless neither explains the block.
