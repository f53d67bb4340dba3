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

## Two hours with six rankings

`benchmarks/soak cdn` ran on `da3b0ddb`, on eight cores of its own while the rest of the machine was overloaded. The sites had 124,000, 43,000 and 433,000 events/s. For lack of disk space, the two
small ones had their directories in memory, so only the largest one's syncs were real. All 70,278 versions matched the recount, and the soak reported no miss. It needed about 25 GB, not the 80 that had been estimated.

| events up to | delay, s | events/s | site CPU, ns/event | site MB | all-time disk, MB | other disk, MB | runs | spills | lookups | scans | 429s | WAN B/s a site | coordinator cores | coordinator MB | coordinator disk, MB | entries |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 0:05:00 | 1.77 | 555,746 | 2418 | 2065 | 363 | 1325 | 2 | 2 | 3039 | 0 | 0 | 1192 | 1.008 | 402 | 6 | 17150 |
| 0:10:00 | 1.37 | 601,339 | 2191 | 2094 | 1010 | 2440 | 5 | 5 | 8424 | 0 | 0 | 315 | 0.494 | 404 | 5 | 5055 |
| 0:15:00 | 1.39 | 599,770 | 2103 | 2076 | 1661 | 3346 | 6 | 4 | 7134 | 0 | 0 | 286 | 0.483 | 405 | 5 | 5062 |
| 0:20:00 | 1.35 | 598,935 | 2200 | 2106 | 2043 | 4261 | 7 | 5 | 9354 | 0 | 0 | 267 | 0.450 | 406 | 5 | 5226 |
| 0:25:00 | 1.46 | 600,232 | 2225 | 2102 | 3927 | 5230 | 6 | 4 | 7549 | 0 | 0 | 268 | 0.462 | 411 | 5 | 5231 |
| 0:30:00 | 1.37 | 599,407 | 2192 | 2122 | 2563 | 6227 | 6 | 6 | 9124 | 0 | 0 | 261 | 0.402 | 416 | 5 | 5211 |
| 0:35:00 | 1.35 | 599,791 | 1972 | 2077 | 2869 | 7284 | 5 | 5 | 9684 | 0 | 0 | 259 | 0.408 | 421 | 5 | 5341 |
| 0:40:00 | 1.41 | 603,186 | 2001 | 2136 | 3546 | 8191 | 7 | 4 | 8983 | 0 | 0 | 249 | 0.433 | 425 | 5 | 5344 |
| 0:45:00 | 1.43 | 600,611 | 2373 | 2137 | 5326 | 9445 | 8 | 4 | 7332 | 0 | 0 | 249 | 0.462 | 430 | 9 | 5318 |
| 0:50:00 | 1.40 | 601,569 | 1987 | 2127 | 5756 | 10142 | 7 | 5 | 9461 | 0 | 0 | 253 | 0.429 | 435 | 9 | 5252 |
| 0:55:00 | 1.49 | 598,908 | 2143 | 2123 | 4708 | 11482 | 7 | 5 | 8860 | 0 | 0 | 245 | 0.463 | 435 | 10 | 5196 |
| 1:00:00 | 1.46 | 600,361 | 1937 | 2133 | 5355 | 12079 | 8 | 4 | 7260 | 0 | 0 | 244 | 0.415 | 436 | 9 | 5210 |
| 1:05:00 | 1.45 | 599,526 | 2258 | 2122 | 5972 | 12944 | 9 | 5 | 9516 | 0 | 0 | 253 | 0.430 | 436 | 9 | 5224 |
| 1:10:00 | 1.50 | 599,073 | 2135 | 2152 | 7477 | 12936 | 8 | 5 | 8813 | 0 | 0 | 260 | 0.415 | 436 | 9 | 5208 |
| 1:15:00 | 1.45 | 599,465 | 2045 | 2200 | 6503 | 12961 | 8 | 5 | 9117 | 0 | 0 | 250 | 0.423 | 437 | 9 | 5197 |
| 1:15:16 (kill) | 4.99 | 611,991 | 3477 | 1814 | 6206 | 12643 | 6 | 0 | 1861 | 0 | 0 | 714 | 0.613 | 437 | 9 | 5154 |
| 1:20:00 | 1.51 | 600,353 | 3214 | 2151 | 12040 | 13059 | 9 | 5 | 7343 | 0 | 0 | 255 | 0.445 | 441 | 10 | 5180 |
| 1:25:00 | 1.47 | 599,390 | 1877 | 2083 | 6794 | 12817 | 6 | 4 | 8427 | 0 | 0 | 253 | 0.399 | 446 | 9 | 5110 |
| 1:30:00 | 1.52 | 601,249 | 2104 | 2112 | 7425 | 13103 | 7 | 5 | 8797 | 0 | 0 | 255 | 0.437 | 446 | 9 | 5112 |
| 1:35:00 | 1.49 | 602,049 | 2196 | 2099 | 8712 | 13096 | 8 | 4 | 7336 | 0 | 0 | 249 | 0.457 | 447 | 9 | 5031 |
| 1:40:00 | 1.45 | 600,227 | 2191 | 2073 | 7892 | 13075 | 7 | 5 | 8357 | 0 | 0 | 245 | 0.439 | 447 | 9 | 5070 |
| 1:45:00 | 1.43 | 597,452 | 2059 | 2102 | 8382 | 13174 | 7 | 5 | 8866 | 0 | 0 | 251 | 0.458 | 448 | 9 | 5081 |
| 1:50:00 | 1.48 | 598,149 | 2053 | 2103 | 9024 | 13019 | 8 | 5 | 7387 | 0 | 0 | 246 | 0.421 | 448 | 14 | 5156 |
| 1:55:00 | 1.51 | 600,855 | 2297 | 2117 | 10473 | 13342 | 9 | 4 | 8642 | 0 | 0 | 249 | 0.471 | 448 | 6 | 5267 |
| 2:00:00 | 1.48 | 601,013 | 2367 | 2064 | 11132 | 13026 | 8 | 6 | 10899 | 0 | 0 | 248 | 0.449 | 448 | 5 | 5159 |
