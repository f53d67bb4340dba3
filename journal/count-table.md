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
| Huge pages through `GLIBC_TUNABLES=glibc.malloc.hugetlb=1` | 29% faster lookups before staging, 11% after it on a busy machine. Through HTTP on a quiet one: 2.24, 2.59, 2.65 million events per CPU-second with them, and 2.14, 2.83, 2.87 without. Dropped. |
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
