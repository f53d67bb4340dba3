# Costs that grow with age

## Problem
With dormant keys and two spills, a site looked up every key of every tick on disk: `default` was 27 to 88 s late, and ingest got 429. The longest run at
200,000 events/s had been 35 minutes, so nothing had shown which other costs grow.

One number bounded every count on disk: the sum of each run's largest. Once it passed the lowest offset that a key ever had, every grown key was a candidate.
On `cdn` traffic it would also have passed the border in time, because the k-th count stops growing while the runs keep coming.

## Options for the bound
| Option | Verdict |
|---|---|
| Keep the dormant keys' counts in memory | Not built. It serves the offsets but not the border, and a key's whole history has to return from the runs first. The cache of cold counts gives the same after one lookup |
| A Bloom filter for each run | Not built. It grows with the keys, by 2 GB a day, and says nothing of a recurring key |
| One array of bounds by hash | Not built. It would be 8 MB of every snapshot, and cannot list the large keys |
| Compare each grown key with its own offset or the border | **Built.** It is what ends the symptom |
| Each run lists the hashes of its largest counts, and bounds the rest | **Built.** 12 bytes for 1,024 entries, and at most 6 MB a run. It keeps the bound below the border, and replaces the scan after a restart |

The last two were measured together, on four cores of a busy machine, one run each:

| Case | 0.4.0 | Now |
|---|---|---|
| 12,000 segments, two spills, then 200,000 events/s | Median delay 72 s, 990,626 lookups, 33 replies with 429 | 0.8 s, at most 1.6 s, no lookup, no 429 |
| `benchmarks/soak small`, lookups for 800,000 events | 91,000 to 291,000, with delays of 5 to 18 s | At most 3,900 |
| `benchmarks/ingest --start-with-tie keys:4000:8`, second window | 15,000 events a CPU-second, and an acknowledgement after 85 s | 0.58, 0.81 and 0.82 million in three runs, within 0.5 s |

In the last case the first window ranged from 0.17 to 0.77 million, because the site is still sending the tie. A profile then had 40% of the readers' time in testing
each grown key against the offsets. They are now found in the dictionary instead, if they are fewer. That change alone was within the machine's noise.

A query used to hold the tables during its lookups, so no spill could free them, and all rankings got 429. It now notes the keys that it lacks, releases the
tables, reads, and repeats its pass. A step of a scan still holds them, for about 1 MB of reads.

## The first soak
`benchmarks/soak aged` ran on four shared cores, at a load average of 50 to 250, before the last three fixes of the inventory. A limit of 19 GB on its disk ended it
during a merge, after 5.5 hours' worth of events: 4 billion, in 164 spills. It therefore printed no result of the recount, and now ends at the first violation instead.

| Events up to | Longest delay, s | Lookups in 15 minutes | Runs | Resident MB | CPU, ns an event |
|---|---|---|---|---|---|
| 1 hour | 1.64 | 2,124 | 8 | 1,052 | 685 |
| 2 hours | 1.62 | 2,396 | 15 | 1,073 | 1,529 |
| 3 hours | 1.63 | 1,673 | 11 | 1,089 | 1,226 |
| 4 hours | 2.03 | 2,215 | 12 | 1,114 | 1,200 |
| 5.5 hours | 1.76 | 2,564 | 12 | 1,165 | 992 |

It had no scan and no 429, and every other row was within 1.76 s. The CPU time rose when other work filled the machine, so this run cannot judge that target. The
resident memory passed the limit of 1,074 MB by up to 8%, for a reason that I have not found. Its single site tracked at most 1,705 keys, so none was dormant.

`benchmarks/soak replay --minutes 14 --segment-rate 250` has as many segments as two hours of that form. On the same cores, all 1,493 versions were right. The delay
was 1.3 to 3.5 s with no trend, and above 2 s in 17 rows. The site's memory grew 1.35 times from the second quarter to the last, and the coordinator's 1.24 times. That
follows the dormant keys, so the full form will probably miss its target for memory.

## Inventory
From reading every collection that a long-lived class of the site, the coordinator and the transport holds. [limits.md](../docs/internals/limits.md#what-grows-with-age) has the lasting bounds.

| What | Grows with | Read in a tick by | Result |
|---|---|---|---|
| The bound on the runs | Spills | `findGrown`, `findLargest` | Fixed, above |
| A run's block: 1/65,536 of the file, so 1.5 MB after a day and 50 MB after a month | Disk | Each lookup | Fixed: 32 KiB, under index pages |
| Unmerged runs: one merge ran at a time, and one of 1 TB takes hours | The longest merge | Each lookup | Fixed: newer runs are merged meanwhile |
| Reading all dormant keys after each spill | Dormant keys | `LargeKeyFinder` | Fixed: growth stays known if the spill lasts two ticks |
| The same whenever the planner lowers the border, as it does every few minutes under live video | Dormant keys | `LargeKeyFinder` | Fixed: keys within a quarter of the border are kept |
| Removing a merged site from all sets of holders, in each verification | Dormant keys | `DormantKeys.removeHolder` | Fixed: done once |
| The journal's checkpoint, with every offset, in one report of 1,000 | Dormant keys | `CertificateJournal` | Fixed: it has only the changed offsets, until the file has 192 bytes for each |
| Sets of holders whose total is above half of the k-th count | Dormant keys and sites | `KeyBounds` | Open; estimated at 10 ms a verification at the limit on 400 sites |
| The coordinator's snapshot | Dormant keys | Copied on the protocol thread | Open, up to the limit |
| Offsets and their cached counts; the coordinator's records | Dormant keys | Only the grown keys | Open: see below |
| The floor of the offsets | Only falls | `GrownKeySearch` | Harmless now: it only skips work in memory |
| Write amplification | The logarithm of the age | Background merges | Inherent: one more rewrite for each factor of 3.5 |
| Incarnations, merged logs, producers on disk, site indexes of holders | Restarts, merges, producers, sites | Merged logs only | Tens of bytes each |
| Panes, closed watermarks, period attempts and answers, history, the Raft log, plans, sessions | Periods, time | | Dropped by expiry, retention, snapshots and commits |

## Dormant keys are still not bounded
Under `replay`, 85% of all segments pass some site's border, so the default limit of 2 million lasts about a day. On `cdn` only the ten or so most popular objects of each ten
minutes do, which the limit holds for years. All figures here are estimates from the workloads' parameters. None of these designs was built.

| Design | Why not yet |
|---|---|
| The coordinator forgets the lowest records, and keeps one bound | It cannot tell a new key from a forgotten one. A key that few sites track then gets the bound plus its own excess, and forgetting that key raises the bound, until it reaches rank k. After a reset no names are left to repair it. And the sites still keep every offset |
| Sites keep their offsets on disk | Each request for an old segment is a lookup, and a restart must join all offsets with all counts: 78 million after a month |
| Sites bound the growth since an epoch, as a window does | Each epoch adds the largest growth of any key, about ten times the mean. That passes rank k within months |
| Raise the borders toward the k-th count as the dormant keys fill up | The only one without state for each key. At 0.97 it lasts about 17 days at 400 sites, since some site's noise lifts each popular segment over its border. The planner's margins all assume one half |

The last with the first, for records whose excess over the borders is small, looks sufficient for `replay`. Equal audiences without replays have no such solution: the
sum of the sites' largest counts exceeds the largest sum.

`cdn` has another limit after one to three months. Its objects beyond rank 15,360 are never replaced, so they overtake the others, and about 18,000 are then above the border.

## The basis of the sizing table

- The figures for a day, a week, a month and an hour's window are extrapolated. Merged runs took 2.5 GB an hour over 5.5 hours. `EdgetopkDiskFullInTwoDays` warns of the growth.
- Provision twice the data of a ranking over all time or a calendar period, because a merge can rewrite all its runs before it deletes them.
- A calendar ranking is counted twice, and keeps each period that waits.
- Raise the limit if the recurring keys do not fit: each spill logs and writes them again.

## The method of a soak in release 0.5

`benchmarks/soak FORM` starts a cluster, runs `edgetopk load` on it, and prints 24 rows of delay, CPU, memory, disk, lookups and WAN bytes. Each run starts
with 25 s at 400 events/s. With several sites, one is killed after 15 rows. `--minutes` shortens a form, `--segment-rate` ages live video faster, and `--launcher` runs another version.

It ends at the first violation with exit code 1. The code is also 1 if it misses a target outside the kill's row (`SoakTargets`):

- No scan, at most 4 lookups for 100 events, and at most 24 runs.
- From the second half-hour on, the entries stay within 1.2 times, and only the disk of `default` grows. A shorter run compares its quarters.
- Except in `small`: every answer within 2 s, no 429, and CPU time and memory within 1.2 times too.
