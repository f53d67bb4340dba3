# The coordinator's memory

## Problem

A follower reached 1,140 MB in a flash crowd at 400 sites (target: 1 GB), and the leader of 4,000 sites reached 2.2 GB, which
looked like its heap limit. All runs below are `benchmarks/coordinator` on a shared 32-core VM with a load average of 17 to
69, so the memory figures are firmer than the times.

The first guess was Ratis's log cache. The GC log showed otherwise: at 4,000 sites and 1.16 million entries, 150 to 200 MB
remained after a collection, in a heap of up to 1,074 MB. Each tick replaces the certificates, and G1 answers that allocation
rate by growing the heap. Arrays above 512 kB also started a marking cycle each.

## Options

Single runs, before the protocol became cheaper. Peak RSS of the leader in MB:

| JVM options | 400 sites, flash crowd | 4,000 sites |
|---|---|---|
| G1's defaults, `-Xms64m -Xmx2g` | 844 | 1,740 |
| `MaxNewSize=160m`, `GCTimeRatio=4` | 885 | |
| `-Xmn128m`, `GCTimeRatio=1`, regions of 4 MB | 700 | 2,310 |
| and `-G1UseAdaptiveIHOP` (chosen) | | 1,370 |

Capping the young generation alone failed twice. G1 scales its threshold for growth down while the heap is far below
`-Xmx`, so it still grew. And a small young generation promotes each tick's certificates: the adaptive threshold then
delayed marking until the heap was nearly full, and each marking cycle grew the heap again. A fixed threshold ends that.

The old options against the new ones on the same jar (`eb58ba6`), side by side at 400 sites and alternately at 4,000:

| Peak RSS, MB | Old: leader | Old: followers | New: leader | New: followers |
|---|---|---|---|---|
| 400 sites, flash crowd, three runs | 702 to 866 | 499 to 641 | 572 to 599 | 489 to 517 |
| 4,000 sites, two runs | 2,096 and 2,330 | 1,563 to 1,902 | 1,533 and 1,595 | 1,183 to 1,485 |

The leader's CPU did not change beyond the noise: 0.27 to 0.41 cores at 400 sites, and 0.92 to 1.45 at 4,000. The cost is
more and longer pauses at 4,000 sites: the longest was 76 and 144 ms, against 56 and 66 ms. The election timeout is 300 ms.

## The heap limit

The default limit is 4 million entries. A scratch program built such a state, verified it with one site unreachable, and
encoded a snapshot during a second verification.

| State | Live after verification, MB | Snapshot, MB | Heap |
|---|---|---|---|
| 8,000 sites with the same 500 keys | 172 | 63 | 2 GiB is enough |
| 400 sites, all keys distinct, 64 bytes | 1,107 | | out of memory at 2 GiB |
| The same with 127 bytes, the longest key of weight 1 | 1,363 | 593 | out of memory at 4 GiB; 6 GiB is enough |

Every replica applies the same log, so all would fail together. The limit is now 6 GiB. The program had no planner and no
Raft log, and no real cluster was driven to this state. One verification of it took 10 to 16 s.

## Snapshots

A snapshot followed every 2 s spent on entries. At 4,000 sites that wrote 19 MB about every 3 s, and took 0.17 cores. The
interval is now at least ten times the encoding time. This was not timed alone.

## Six rankings at 400 real sites

A flight recording of the leader (aa749a3, 55 s, 1.1 million entries) has 89% of its Java samples in the protocol's threads, 4% in
snapshots, 3% in Raft and 2% in HTTP. By thread CPU time, which includes the kernel, the protocol has 52%, Raft 18%, HTTP 11% and links 9%.

The live heap was 0.65 to 0.75 GB, and G1 had committed 2.7 GB. Marking starts at 45% of the heap, so over half of it is never in use,
and nothing shrinks it after a burst.

*Wrong guess:* that `InitiatingHeapOccupancyPercent=70` with `MinHeapFreeRatio=20` and `MaxHeapFreeRatio=30` would remove that half. In one run
at 400 real sites, a follower with them peaked at 2,526 MB and fell to about 2,150, and the other stayed at 2,420 to 2,444. Its longest pause was
95 ms against 49, though it also led at the end. The options are unchanged.

## Certificates that die young

*Wrong guess:* that the live heap was 0.75 GB. A full collection of a replayed leader with 900,000 entries leaves 85 MB, so most of what a mixed
collection leaves is probably garbage too. Each tick copies the anchors, 29 MB, and they live for a second. `-Xmn128m` leaves a survivor space of 16 MB, so they were
promoted, and each marking cycle grew the heap. One replay each of 52 s in real time, without Raft and links:

| Options | Peak RSS, MB | Heap, MB | Pauses | Their sum, s |
|---|---|---|---|---|
| `-Xmn128m` | 1,167 | 1,260 | 140 | 2.5 |
| and free ratios of 15 and 45 | 1,023 | 1,240 | 139 | 2.5 |
| **A young generation of 128 to 384 MB, `SurvivorRatio=2`, `TargetSurvivorRatio=90`** | 703 | 560 | 69 | 1.9 |
| The same up to 320 MB, with free ratios of 15 and 60 | 649 | 564 | 68 | 1.8 |

`-Xms192m` and `MaxTenuringThreshold=6` were added without a run of their own. In `benchmarks/coordinator --cdn`, three runs alternately, the leader's
peak fell from 1,259, 1,266 and 1,533 MB to 1,034, 1,172 and 1,194. Its CPU was 0.75 to 1.00 core before, and 0.71 to 0.90 after. In another run the heap
was 0.6 to 0.7 GB, and the JVM had 0.3 GB beside it, of which 0.1 were network buffers. That leader's samples were 36% protocol, 19% JIT
compiler, 15% Raft, 11% links, 8% GC, 3% HTTP and 2% snapshots, so nothing outside the protocol is worth much more than a tenth of a core.
