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

One run each on a busy 32-core machine, in intervals of 40 s of event time. The times are only indications, and the changes were
not timed alone.

| | Before | After |
|---|---|---|
| CPU µs an event | 11.5 to 12.8 | 4.7 to 7.1 |
| Bytes written an event | 72 to 112 | 21 to 62 |
| Slowest query of an interval, ms | 656 to 2,111 | 313 to 841 |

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
