# One scheduler for each link

## Problem
In 15f7ca6 each ranking paced itself, all frames shared one order, and a change of the catalog restarted every session. On 400 real
sites, five new rankings made `default` 4.8 s late. On 2 sites, 4 and 8 flooded rankings made it 5.1 and 10.3 s late.

## Design
Small reports and plans go at once in a routine lane. The others wait for a bulk lane with its own order, by fair queueing. The catalog
travels inside the session. This replaced the shares of `LinkPacer`, the rules for large rankings and their pauses (b093684).

Longest delay of `default` in the WAN benchmark, seed 1:

| | 15f7ca6's protocol | b093684 |
|---|---|---|
| Beside 4 floods; 8 floods | 4.2; 16 s | 2.3; 1.8 s |
| 50 creations and deletions | 15 s on real processes | 1.56 s |

## What failed
**The link was not the only shared queue.** With 30 simulated sites, five new rankings cost `default` 2.4 s. On 400 real sites they cost
it 17 s, and took up to 37 s themselves: worse than before. I had assumed that 30 sites predict 400, because they do for bytes. The
leader's queue for the log was still first in, first out, and a backlog halved every site's rate, routine reports included.

Now routine reports enter a batch first, and bulk reports fill up to 512 kB of it, round-robin by ranking. A bulk report is acknowledged
only when it enters a batch, so a slow log slows the bulk lane alone, and the halving is gone. With 400 simulated sites:

| modelled time for an entry | `default` | first proofs |
|---|---|---|
| 30 ns | 2.35 s | 3.0 to 6.4 s |
| 150 ns | 2.86 s | 3.4 s for one; none within 10 s for four |

Three more causes came from real processes. Their gains were not measured alone.
- A certificate takes 20 to 65 ms on average at a loaded site, and the benchmark allows 20. A frame waited 50 ms, so up to half of a
  large site's ticks had a second frame, which shares no increments. It now waits up to 150 ms.
- Plans name many keys in a ranking's first seconds, which lowered its border, and that recovered by one doubling in two minutes. The
  real run had 1.1 million entries until a new leader started afresh, and then 0.8. A recovery time that follows the counts' age kept borders from falling
  where they should, and was reverted. This is not fixed.
- Any part above one datagram was bulk. Simulated video at 40 sites then took 2.02 messages/s, and 0.97 with the routine budget as the limit.

Options for the site's end, on 40 simulated sites with five new rankings. Longest delay of `default` in four seeds:

| | s |
|---|---|
| Datagrams only while the link has at most one queued | 1.78, 1.58, 1.66, 1.76 |
| **Datagrams up to the routine budget** | 1.61, 1.55, 1.54, 1.72 |
| And acknowledgements in the bulk lane | 1.55, 1.84, 1.75, 1.61 |
| And ticks sent twice during bulk transfers | 1.45, 1.56, 1.81, 1.56 |

## Still open
- A new ranking's first cut can hold 5 ms of events. In one trace its border then fell to 0, and each site sent 226 keys of one or two
  events. A first cut of at least one tick should remove that. Not tried.
- The planner runs on the first site's report, and sends every site that site's top 100.
- A sparse ranking must send every key until its k-th count exceeds the number of sites ([report coding](report-coding.md)).
- While any ranking resolves, the short timeout applies to all, so up to 56 of 400 running sites were called unreachable for a moment.
