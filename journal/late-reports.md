# Late reports and elections under a large state

## Problem

The black-box check failed its timing rules in `many-links`: with 60,000 tied keys of 4,000 bytes, idle sites were flagged
stale. My first guess was the test suite that had shared the machine, and my second the planner's work for each tie. Both
add delay, but two other causes were defects.

## Method

10 sites and 3 replicas shared 5 cores. After the same burst was resolved, a reader polled for 20 s while events arrived.
Four clusters ran at once, with the builds rotated over the cores. The machine's speed varied by a factor of two between
batches, so only cells of one column are comparable. Each cell is the polls that were not `live`, of all polls in four runs.

| Build | Batch 1 | Batch 2 | Batch 3 | Batch 4 |
|---|---|---|---|---|
| Before | 349 of 697 | 147 of 822 | 159 of 828 | 16 of 1,262 |
| Bounded rewinds, and earlier schedules after a change | 200 of 786 | | | |
| The same, with the rate control and the verifier's change | 120 of 703 | | | |
| The same, with the planner postponed (`0c88580`) | 7 of 997 | | 22 of 989 | |
| The same, with the rule for negative ages | | | 33 of 1,081 | |
| The same, with the previous baseline (`f001dc3`) | | 164 of 799 | 32 of 1,055 | |
| Chosen: bounded rewinds, negative ages, the verifier's change, chunks (`19511b9`) | | | | 12 of 1,265 |

So the chosen build has no measured gain in this figure. Its gains are the deterministic case and the pauses below.

## A delayed schedule

The leader's trace showed single sites reporting about 860 ms after every tick. A site took each schedule's time as the
leader's clock, so one that had waited made all its later ticks late. The next measurement could be 16 to 1,000 ticks away.
In `SiteClockTest`, one schedule delayed by 500 ms made the answer `degraded`.

| Option | Verdict |
|---|---|
| Never set the site's copy back | Drift accumulates; four test cases fail |
| Stamp the schedule in the link threads | Leaves retransmissions and pauses. Not built |
| Set it back by at most the fall in report age that the leader saw, plus 40 ms | Chosen |
| Also treat a negative age as a gain | Chosen. A review showed that my first version let 5 s of slew at 8.3% leave a site 3.3 s ahead; the code before had 0.4 s |
| Also compare with the previous baseline, and measure again soon after a change | Corrects more clock steps, but sends more schedules under load. Removed in `be8c276` |

A gain below one round trip plus 40 ms can still hide in the baseline, and [Guarantees](../docs/guarantees.md) now says so.

## Elections without a fault

The next check, at `fbd4a59`, failed with 14 unavailable reads and 11 delays of up to 2.27 s, at a load average of 95. `many-links`
had reached term 7. The safepoint log showed waits of 0.2 to 1.2 s: a snapshot of 240 MB was grown, copied and hashed as one
array. Its key table is now encoded in chunks of 500 kB, with the same bytes.

| Batch 4 | Longest pause of a replica in each run, ms |
|---|---|
| Before | 151, 502, 585, 707 |
| With chunks | 111, 146, 152, 184 |

The check then passed at `19511b9`, in term 1. Its load average was at most 73, so the machine may deserve part of that.

## Tried and removed

Both are in `0c88580`, and `be8c276` removes them.

- **Halving the rate only after a backlog of 500 ms.** An idle leader halved it three times in one burst, for backlogs of about 200 ms.
  On 6 cores the burst was resolved in 26 to 27 s instead of 30 to 33 s, measured together with the next change.
- **Postponing the planner while late reports are pending and the ranking is proved.** It gave the best cells above.

With them, two runs of 4,000 sites were later in the flash crowd than the run without: 4.3 and 5.5 s against 2.4 s
([full-scale-run.md](full-scale-run.md#two-runs-with-changes-that-were-removed)). The VMs differed and I did not separate the
changes, so this is no proof. But many sites matter more than 60,000 ties.

## What remains

- Each batch still costs the leader about 150 ms for verification and 110 ms for planning with 60,000 ties.
- A new leader sends the whole watch list again, which takes seconds if it has megabytes.
- A snapshot's certificates are one chunk, and restoring one reads a single array.
- One read timeout of 0.7 s on all replicas occurred in the passing check, within the burst. Its cause is unknown.

## A simulator failure on the way

With the new timing, seed 506198 stalled. I suspected the mirror protocol. The simulated operator had spent its one `mirrors skip` on a
mirror process that had ended, 4 ms before the site's TCP timeout noticed. It now waits until the site has no broken
connection. An independent review found the test as strict as before: one skip for each lost disk, with the same timeouts.
