# Backfill walks backwards

## Problem

A new window should start full from the [retained records](retained-records.md), and count each event once through crashes, mirrors, merges and
full disks. The target was 60 million records in 30 s, without delaying acknowledgements or other rankings.

## Options

Only the chosen ones were built.

| Question | Option | Verdict |
|---|---|---|
| Where the counts go | Staged panes, committed by one record. This was the first design | Staged counts need their own spills, snapshots, rollback and merge, and show nothing until the end |
| | **Steps that each add the positions just before `first`, and lower it** | A ranking is exact after every frame, so recovery, mirrors and merges need nothing new. The newest records show first |
| Where it ends | At a position computed from the time | Event times are not ordered by position |
| | **When no earlier position can have a time in the interval** | Each block's header has that bound already. A few seconds of earlier events can be counted too |
| How an answer says so | An earlier `created_at` | It would be false, and the adoption gaps are judged by it |
| | **`counted_from`, and `gap_first` for a site that is not there yet** | Old readers see a gap until it is filled |

A coverage is one range, so a backfill ends at the first gap in the records, such as the last second before a crash. The gap stays flagged.

## What the simulator found

| Seeds | Symptom | Change |
|---|---|---|
| 42 | Counts of a step in a spilled run were taken for sealed, because a step takes no position | A cut's revision is the watermark plus a durable count of steps |
| 48, 140 | An older proof lost its flag when the certificate's window moved on | A gap records from which position it is filled |
| 3013 | A reset emptied the certificate, and the last proof lost its flag too | An empty certificate counts as filled from position 1 |
| 3063 | The table of sites kept that flag after a report without a gap | It compares the gap at each report |
| Runs with clock steps | Raising the bound on event times at a clock's correction widened the gaps of queries | Backfills have their own bound |
| 187, 411 | The checker expected events from before a site's reset | It excuses those before `lost_before`, which the answer states |
| 2082, 4060, 4187 | The checker expected `gap_first` for a site that reported after a blocked answer's proof, and was then retired | It excuses a blocked answer while the prefix counts that site |
| 3323, 4910 | The checker's own ranking made the limit on entries too low, so no answer showed the backfill's end | At a low limit it reads the progress from the prefix |
| 2294 | A ranking with 3 keys and a capacity of 3 entries at each site stays at `state_limit` | Open: `KnownBackfillLimitTest` |
| 3925 | [A slow clock moved a retirement back](bugs/slow-clock-redated-a-retirement.md) | An end is dated once |
| 7460 | The checker expected a stale flag for a mistimed event that the ranking does not count | It looks only at the events of the ranking |
| 7618 | A backfill of 3 s makes three steps in 40 s, and then none in 35 s | Open: a spill is pending at nearly every attempt. `KnownBackfillLimitTest` |

## Speed

`benchmarks/site --retain … --look-back` with 16 million lines and 50,000 live lines a second. The site, its coordinator and the load shared three
cores of a loaded machine. One run each. Without a backfill, acknowledgements had a p50 of 3 to 4 ms and a p99 of 7 to 14 ms.

| Step | Seconds until published | Acknowledgements: p50, ms | p99, ms |
|---|---|---|---|
| One block of 32,000 records | 9.5 | 10 | 40 to 47 |
| At most 256 KiB of keys | 15.8 | 5 to 6 | 18 to 19, and 194 at the start |
| **One block, and batches overtake its key lookups** | 11.2 | 5 to 10 | 17 to 50 |

Small steps repeat the popular keys and the syncs. The lookups took 5 to 6 ms of a step's CPU time in the writer, and the rest takes 2 to 3 ms.
They change nothing, so they can stop for a batch at any time. On three cores that gain hides behind the wait for a core. The other ranking's longest
delay stayed under 1.5 s.

So an acknowledgement can still wait for one step and its sync. At these rates, 60 million records take 33 to 40 s. The writer's lookups and syncs, and the
reader's decoding, take about equal time.

## Rules in release 0.5

| Rule | Because |
|---|---|
| It ends at the first position that is not retained, or whose time or labels are doubtful | A coverage is one range |
| A cut's *revision* is its watermark plus the log's steps | A held cut must not gain counts, and a step takes no position |
| The coverage bounds the times of the positions before `first` | `LateAdoptions` derives `gap_first` from it, and `BackfillProgress` the progress, also after a rebuild |
| That bound ends a late adoption's gap only if the sites' clocks confirmed the time of the creation | Otherwise only positions are sound |
| A closing period stays empty until its own backfill has ended | Its answer is final |
