# Keeping small requests fast beside large ones

## Problem

Three uploads that stalled after 30 MB held the whole memory budget, so every other batch got 429 until the two-minute
timeout, while `/readyz` said 200. And gzip was expanded on the I/O threads: 32 bodies of 32 kB that expand to 33 MB each
kept a one-line batch waiting for seconds.

## Options

| Option | Verdict |
|---|---|
| A shorter timeout for uploads | It fails honest uploads on slow links when memory is plentiful, and still refuses batches until it expires |
| Abort the largest upload whenever memory is short | Two large uploads can abort each other for ever |
| **A reserve of a quarter for requests up to 4 MiB** | Fixes the 429 at once, but large batches stay refused |
| **Abort uploads that delivered under 16 KiB in the last second, only when a request would be refused** | Frees the rest. An upload that trickles faster keeps its memory, but cannot touch the reserve |
| Every body on a worker pool | Small batches would queue behind the large ones there, and pay a thread hop |
| **Bodies over 2 MiB on two worker threads** | Chosen. The gzip trailer routes most bodies without an attempt; a false one costs the I/O thread 2 MiB of inflating |

## Results

One site on a 32-core VM with a load average of 15. A one-line batch is sent every 20 ms; cells are its longest wait in two runs.

| Meanwhile | Before | After |
|---|---|---|
| Nothing | 9 ms | 5 ms |
| Three stalled uploads of 30 MB (one run) | 429 for all | 7 ms. A batch of 20 MB is saved too |
| 32 gzip bodies of 32 kB, each 33 MB of short lines, which are refused | 4,803 and 4,897 ms | 81 and 79 ms |
| 32 gzip bodies of 70 kB, each 33 MB of valid long lines | 2,922 and 3,253 ms | 147 and 84 ms |

In the last row the rest is probably the writer, which saves the large batches that were queued first. The cost: of the
32 large bodies about 19 now get 429 and must be sent again, against 10 or 11 of the valid ones before.
