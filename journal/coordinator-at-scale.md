# The coordinator at 4,000 sites and at 100 rankings

## The question

Does one group hold 2 s at 4,000 sites with six rankings, and at 400 sites with 100, and where do the leader's cores and memory go? One machine cannot tell:
4,000 modelled sites with six rankings need 10 cores beside the replicas, at 2.4 ms a site and tick. The first estimate was 50, from a JVM that had not yet compiled them.

`benchmarks/coordinator` therefore divides its sites among processes, and checks afterwards. The sampled counts follow from the seed and the times of the cuts, so a
process records only those times. The alternatives were a stream of full answers to each process, which would have been most of the leader's load, and
cloned sites, whose noise adds up in step and which still run the protocol.

## Three runs: neither size holds 2 s

Three replicas of 8 cores, modelled sites at a round trip of 180 ms without loss, one run each. The host took up to 30% of the VMs' CPU time. Every version was exact.

| Build | Size | Versions | All rankings live after | Steady delay | The leader is killed | Leader |
|---|---|---|---|---|---|---|
| `f5a67b24` | 4,000 x 6 | 1,430 | 103 s | 1.8 s | 14.4 s; ready again in 17 s | 2.2 to 3.5 cores, 5.1 GB |
| `a6ab2fcf` | 4,000 x 6 | 641 | Never | 2.5 to 7 s | 42 s | 3.3 cores, 3.1 GB |
| `7ec9137f` | 4,000 x 6 | 1,375 | 68 s | 1.9 to 3.6 s | 48 s; ready again in 20 to 25 s | 2.7 to 4 cores, 2.2 GB |
| `f5a67b24` | 400 x 100 | 7,774 | Not in 130 s | | | |
| `a6ab2fcf` | 400 x 100 | 17,359 | Never | 2.3 to 13.8 s | 25.7 s | 4.2 cores, 3.8 GB |

[Recycled rows](columns.md) more than halved the memory. The failover became worse from the first build to the second, and stayed so. In the third run the new leader used over 4 cores
and finished 3 rounds in its first 20 s. The later change that [shortens a new leader's steps](failover-by-copies.md) has not run at this size. A tick has no spare time for a second
round, so a start and a failover, which need several, are late for many ticks. The causes, and later runs, are in [an overloaded leader](overloaded-leader.md).

## 40,000 sites, on paper

This scales the third run linearly, which nothing has confirmed. Its 4,000 sites had 7.1 million entries, and a follower took 2.1 cores and 1.8 GB.

| | 4,000, measured | 40,000 |
|---|---|---|
| Entries | 7.1 million | 71 million, a heap of 11 GB by the default limit |
| Leader | 2.7 to 4 cores, 2.2 GB | 27 to 40 cores, 22 GB |
| Snapshot, from the replay | 172 MB, restored in 3 s | 1.7 GB, 30 s. It is read into one array, whose limit is 2 GB |
| Links of a replica | 4,000 | 40,000, which is the limit |

Frames are parsed, and proofs published, on one thread, so more cores would not suffice. The limit of 16,000 sites refuses that size. It needs regional aggregators.

## The second question

Why does a failover at 4,000 sites take 48 s, and why do 100 rankings never become live? The runs above have no profile of a follower, of the whole failover, or of the load on the sites' machines.

## Its answer

Runs of `6e41dfd4` with a profile of every replica, in the same set-up. Every version was exact.

| Size | All rankings live after | Steady delay | The leader is killed | Leader |
|---|---|---|---|---|
| 4,000 x 6 | Never | 3 to 18 s | | |
| 400 x 100 | Never | 1.9 to 6.9 s | 38 s | 4 cores, 2.9 GB |

The leader used half of its cores, and [its lateness made more work](overloaded-leader.md). A part of the 42 and 48 s above came from the method: the first `JFR.start` in a JVM
deoptimizes its code, and those runs started a recording at the kill. Another run was discarded, because the host took 55 to 63% of the replicas' time.

## The third question

Do the changes to the overloaded leader hold with a round trip, with sites on other machines and with rounded counts? They were measured on one machine without a round trip.

## Neither size collapses, and neither holds 2 s

One run each of `0ba1eea8`'s protocol, in the same set-up. [The manual](../docs/performance.md#scale) has the figures. All 2,137 and 39,665 versions were exact.

- At 4,000 x 6 the delay was 1.9 to 2.9 s in ten of thirteen intervals of 5 s, and 3.9 to 4.5 s in three, while the host took a fifth of the leader's time. It took up to 30% of the second leader's. The killed
  replica was still catching up 28 s after its start.
- At 400 x 100 the tick stayed at 1 s in most samples, and the failover fell from 38 s to 6.8. The rankings needed 590 rounds to become live, and about ten plans a second afterwards. The delays were not traced.

The figures of these two runs were: at 4,000 x 6, all live after 39 s, a kill of 9.4 s and 3.5 to 8.2 s for 40 s more, 3 to 4 cores and 2.3 GB; at 400 x 100, all live after 107 s, then 2.1 to 6.8 s, 3.4 to 5.1 cores and 3.2 GB.
[With real sites](release-at-full-load.md#beyond-the-design-load-with-real-sites) neither size became live.
