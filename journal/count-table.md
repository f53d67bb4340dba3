# The count table

## Problem

3 million events per CPU-second leave 333 ns an event for HTTP, the log and the count. On the test VM a dependent
load from 384 MB takes 530 ns, and an independent one 26 ns. The table must also grow and give cuts without long pauses,
and a cut can be held for hours.

## Layout

- Everything is direct memory in 64 KiB pages. The index uses extendible hashing, so it splits one page at a time.
- Counts are arrays by key id, not fields of the key's record. That is a third cache miss for each event. In return
  records never change, so other threads can read them, and replay, cuts and snapshots scan 50 MB instead of 400.
- Nobody reads a live count, only the count at the cut. Ingest increments an unsealed count, and sealing adds it to
  the sealed one. A held cut costs nothing. Copy-on-write pages would copy nearly all counts in every tick, and a map
  of changed keys would grow to all keys under a held cut. Neither was built.

## Each change alone

The store without HTTP: Zipf 0.9 over 5 million keys, commits of 20,000 events, a cut every 300,000. Thread CPU for each
event. All versions ran at the same time on a shared 32-core EPYC VM, three times; a quiet machine is faster.

| Version | Lookup, ns | Commit, ns | Cut, ms |
|---|---|---|---|
| One event at a time (`baseline`) | 927, 933, 955 | 73 to 77 | 54 to 55 |
| Stages over groups of 256: slots, records, compare | 299, 332, 333 | 72 to 75 | 51 to 55 |
| 16-bit unsealed counts, sealed without a branch | 311, 325, 334 | 65 to 70 | 17 to 18 |
| Prefetch loops that only load | 272, 282, 286 | 57 to 58 | 14 to 15 |
| Hash, address and probe in separate loops | 244, 244, 269 | 57 | 15 |

Copying counts to arrays for the scans on the writer thread cut the pause of a spill from 137-265 ms to 64-80 ms under
load. The first spill of a process runs cold code, and went from 423 to 208 ms.

## What did not help

Each was compared with the version of its time in the same run.

| Attempt | Result |
|---|---|
| Huge pages through `GLIBC_TUNABLES=glibc.malloc.hugetlb=1` | 29% faster lookups before staging, 11% after it on a busy machine. Through HTTP on a quiet one: 2.24, 2.59, 2.65 million events per CPU-second with them, and 2.14, 2.83, 2.87 without. Dropped, and later adopted: see below. |
| `Unsafe` in the prefetch loop | 246 ns against 261, although a bare loop is 17 ns a load against 30. Not worth `Unsafe`. |
| Slabs on the heap, with `-Xms1g` and huge pages | 191 ns against 261. It needs a heap sized in advance, in which garbage also stays resident. Not taken; the largest gain left. |
| Copy the key out and compare with `Arrays.equals` | 249 to 287 ns against 219 to 232 |
| Compare 32 bytes a step; groups of 64 or 96; prefetch the next index line too | No difference |
| A bitmap of changed ids, so that a cut scans nothing | Cuts unchanged at 16 ms, commits 30 ns slower. The cut's time is cache misses on the changed counts, not the scan. |

## Against the roofline

The benchmark's roofline takes about 107 ns an event on a quiet machine, and has no network, log or cut. The site
spends about as much on HTTP alone. Its writer has three misses an event to the roofline's two, reads the body from
another core's cache, and pays for the buffers' bounds checks and the sync.

## Against `baseline`

Through HTTP with batches of 4,000 on the busy VM, `baseline` gave 0.85 million events per CPU-second in one run, and
this version 2.02, 2.02 and 2.38 million. The runs did not alternate, and the gain includes the faster body parsing.

## Huge pages again, and the remaining misses

`benchmarks/ingest keys:4000:8` on an idle VM, in million events per CPU-second. The VM's speed drifts by more than most
of these gains, so only runs at the same time separate them well.

| Change | Method | Before | After |
|---|---|---|---|
| 2c153d6 Huge pages, with aligned slabs | Alternating | 3.15, 2.94, 2.85 | 3.13, 2.93, 2.63 |
| The same setting, off and on | Eight pairs, each at the same time | | -0.3% to +8.5%, median 4%; events/s +6% to +11% |
| 86c0a6c Page addresses in an array; both ends of a record through one slab | Alternating | 2.10, 2.62, 2.58 | 2.68, 2.84, 2.67 |
| All changes from 628fbd0 to e51ec9d | Alternating | 2.90, 3.39, 2.52 | 3.29, 2.91, 3.16 |

The last row's median gain of 9% is inside the old version's range. Huge pages were kept for the paired result. They add
about 4 MB to an idle site. A slab of exactly 8 MiB got only three huge pages, because malloc's header misaligns it.

I expected more from them. In C on the busy VM, an independent random load takes 28 ns from 512 MB and 20 ns with huge pages,
and still 11 to 18 ns from 8 MB. An event touches about four such lines: slot, two of the record, and count. With HTTP,
that leaves no room in the 185 ns that 50 times the peer would need. Comparing hashes instead of keys would save two lines,
but would not be exact.

No difference beyond the 5% noise of simultaneous runs of the store alone: touching the body before hashing, rapidhash or
XXH3, a comparison without a loop, groups of 1,024, and prefetching the next index line. Prefetching only a record's first
line was 25% slower. Not tried: snapshots that do not rewrite the keys, which are 9% of a saturated site's CPU time.

## The time of a cut

The first answers of a 400-site cluster were late, and cuts were a suspect. They are not the cause: the slowest took
170 ms. `CutBenchmark` with a limit of 10,000, 628fbd0 against the version with e83c077, alternating, three runs:

| Tick | Before, ms | After, ms |
|---|---|---|
| First, 200,000 events | 115-129 | 68-70 |
| First, 800,000 events | 138-170 | 90-126 |
| Slowest of a flash crowd, 200,000 events | 26-29 | 7-8 |
| Slowest of a flash crowd, 800,000 events | 11-17 | 11-14 |

The time was in boxed heaps, a second selection that only cold keys need, and a walk of up to 31 records for each key.

## Rules in release 0.5

`--memory-limit` is 16 MiB to 8 GiB, and can change between starts. The tables get the limit minus 224 MiB for the JVM and
the network buffers, and at least a quarter of it. A heap that grows beyond 64 MiB, as with the search for tied keys, takes the excess from that
share, and the tables return their unused memory. Below about 256 MiB the JVM's own 100 to 200 MB dominate. Capacity is
checked between batches, so one batch can pass the share by up to 64 MB. `BatchLimits` refuses a batch with more new keys than
that, or whose events can take over an eighth of the heap in the log: 4 bytes each for a key, 6 for a weight and 3 for a window.

A key takes its length plus about 21 bytes of direct memory. Each ranking adds 1 byte for every key, or 2 to 8 as its counts need, in the
ranges of 65,536 ids of which it counts a sixteenth. Elsewhere it adds about 16 bytes for each key that it counts.
A delta takes about 2.5 bytes of heap for each key and pane, which count twice against the limit. `HeapPacer` starts a concurrent
collection whenever the heap has grown by half.

At three quarters of the share, or two thirds with several rankings, the tables *spill*: they are frozen, and written in the background as one sorted run for each
ranking, with the keys stored once. The next tables retain each ranking's hot keys with all their panes: the 16,384 largest, the 16,384 that grew the
most, and any others near the top. In a small table those sets shrink, but up to a quarter of it still holds the 4k largest keys of each
ranking, by ascending k. A query releases the tables before it reads a run, so it delays no spill. The next tables get half of the rest at once, and more with the spill's progress, so a saturated site slows
down instead of stopping. A heap that grows during a spill brings the next one forward, and takes nothing from this one. A batch that has waited for 2 s while the table is full gets 429.
