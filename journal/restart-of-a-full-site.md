# The restart of a full site

## Problem

A killed site with six rankings took 11.6 s to accept events again. The target is 4 s. `benchmarks/site --cdn --preload 44000000 --rows 2` is close to the worst case at
`--memory-limit 2GiB`: no spill yet, so the log has 48 million events and 10 million keys, in 700 MB. It took 14.7 s on four cores of a busy machine.

**Roofline.** The JVM needs 0.8 s to listen and 0.5 s for its session. Reading and checking the log is 0.2 s. The keys are 0.6 s of zstd and about 60 ns each, and the events enter
three projections at about 10 ns. That is 3 CPU-seconds, which three threads can do in 1.2 s, so 2.5 s in all.

## Changes

The time until that directory is open, without the session. Each row adds one change, and is one run on four cores of a machine at a load of 25 to 50, so the CPU time says more.

| Version | Seconds | CPU-seconds | Largest costs |
|---|---|---|---|
| 7526f48b | 12.0 | 19.4 | Merges of deltas 3.5, sorting 3.2, dictionary 3.1, zstd 0.8, compilers 3 |
| Keys appended to their index pages, in the background; full buffers sorted in the background | 8.1 | 24.4 | Merges 4.0, sorting 2.6, dictionary 1.6, as sampled. The four cores are now the limit |
| Buffers of a million events | 7.6 | 21.0 | Sorting 7.2, merges 1.2 |
| A counting sort by block in place of the radix sort; varints without branches | 6.9 | 14.8 | Sorting 3.1, dictionary 1.7, merges 1.2, compilers 4 |
| The index is ordered by several threads; TLS is set up meanwhile | 5.1 | 15.4 | |

- **Wrong guess:** larger buffers alone would do. They removed two thirds of the merges, but a radix sort of 8-byte elements beyond the cache took 50 ns an event, against 22.
  The counting sort moves 2 bytes an event once. Ingest uses it too, on the writer: in the background it cost 10 ns an event more.
- The first two profiles used one timer for the process, which lost a third of the samples once several threads ran.

On an idle machine, `benchmarks/ingest` killed a saturated site with `default` and 5 million keys. The first acknowledgement came after 6.9, 7.5 and 8.1 s in 0.4.0, and after 5.9, 4.0 and 4.2 s
now, in alternating runs. **The target is not shown to be met.** With six rankings the session adds 0.8 s to the last row, and the certificates' journals up to 1.2 s more, because each has up to 1,000
reports to decode. At a load of 100 to 265, the whole restart with six rankings still took 13.0 and 13.6 s, and 26 to 28 CPU-seconds, of which about 11 follow the opening.
A checkpoint for 100 reports, or decoding them during the replay, would remove the journals' part.

## Not built

| Option | Why not |
|---|---|
| Snapshots more often | Each has all keys. One for 10 million events would write 55 bytes an event more |
| Snapshots that refer to files of keys, or to the log's | They bound the replay at any memory limit, and are the next step. Six rankings have about 200 MB of deltas, so one for 10 million events still adds 18 bytes an event, and a merge of all deltas, to the steady cost |
| Accept events before the counts are summed | The unsorted ids take 600 MB, and the site would be stale for as long |
| `edgetopk cds` | It exists, and saves [0.5 s](process-start-up.md) |
