# What rankings share at a site

## Problem

Users run 32 rankings over four keys. Rankings shared the dictionary and, since f090630, the keys of a run file. Each still
logged, sorted and spilled every event alone. At 200,000 events/s the store took over two cores.

```sh
rankings=$(for key in key bytes client errors; do for s in 0 10 60 120 300 600 3600 86400; do printf %s, $key:$s; done; done)
benchmarks/store --rankings "${rankings%,}" --seconds 120 --speed 2.5
```

## Changes

Shares are from a CPU profile of those rankings before the changes.

| Cost | Share | Change |
|---|---|---|
| Scans of whole count arrays | 8% | bd49e31 keeps a bound for each 512 ids. A count takes 1 byte instead of 2, or 4 instead of 10 by bytes |
| A search for dead keys after each expiry of a short window | 14% | b1be317 skips it while a longer window has those events |
| A log record and a sort for each ranking | 13% | 184e380 does both once for each projection |
| Spills, which encoded a column for each ranking | 20% | 9bb3aeb copies pairs of index and amount, and marks a repeated amount |

## Results

Median and range of three runs, or six in the fifth row, on an idle 32-core AMD EPYC VM with fsync. Each row adds one change, and
was timed alternately with the row before it. Four versions ran at a time on one disk, faster than real time, so commit latency
was not measured. The six rankings are the benchmark's default, with `--seconds 200 --memory-limit-mib 1024 --speed 6`.

| Version | CPU µs an event | Writer µs | Bytes written an event | Directory MB | Slowest query ms |
|---|---|---|---|---|---|
| 32 rankings, before | 7.3 (7.2 to 8.0) | 1.8 | 99 | 839 | 963 to 1,161 |
| bd49e31 | 6.1 (6.1 to 6.9) | 1.6 | 99 | 840 | 726 to 854 |
| b1be317 | 5.4 (5.0 to 5.9) | 1.6 | 99 | 833 | 756 to 809 |
| 184e380 | 4.2 (4.2 to 4.5) | 0.8 | 37 | 627 | 725 to 990 |
| 9bb3aeb | 3.9 (3.5 to 4.4) | 0.9 | 33 | 513 | 579 to 1,306 |
| Six rankings, before | 2.0 (1.9 to 2.3) | 0.8 | 29 | 677 | 185 to 416 |
| Six rankings, after | 1.6 (1.6 to 1.8) | 0.7 | 27 | 544 | 207 to 270 |

The slowest query did not improve. It includes the first ticks, before the code is compiled. Part of the first gain is one spill in
place of two. The zstd keys and shared files of f090630 and c7e066c are in every row, and were not timed alone.

## What is left

Each event still enters about 24 count arrays, and leaves 21 of them. Of the remaining CPU, spills take 24%, those additions 15%,
key lookups 9% and merges of deltas 8%.

One hierarchy of panes for all windows of a projection would remove most of the spills and merges. It was not built: rankings differ
in their first position, their sealed cut and their staged merges, so it replaces the whole `count` package.

## What failed

- **Fewer block reads for every query.** c7e066c doubled a run's blocks, and 32,768 lookups then took seconds before a scan began.
  A limit of 8,192 made a query for 20,000 keys scan needlessly. Lowering it only during a scan was not enough, because the first
  query was the slow one. Now it is also lower for a query that lookups cannot answer.
- **G1 in place of the serial collector** was configured for the acknowledgements' p99.9, but has no measurement, so it was left out.
