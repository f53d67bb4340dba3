# Storing past answers

## Problem

Each ranking's answer is kept once a minute for 30 days, in at most 100 MB at 400 sites, and a query may take 100 ms. That is
43,200 answers at 2.3 kB each. An answer has about 70 kB of JSON, and its 400 watermarks alone have 1.6 kB as plain 4-byte
differences. History must also survive a failover and an empty disk.

## Options

Only the last was built. The others were judged by that arithmetic.

| Option | Why not |
|---|---|
| In the replicated state | Every snapshot would carry up to 3 GB for 32 rankings |
| A row for each answer in SQLite, H2's MVStore or RocksDB | Rows compress one by one, so each repeats the site ids and key texts. The size needs differences between answers, and a key's series needs a layout by key. The store would hold one blob an hour |
| The leader samples, and commits each sample | A second copy of each answer in the log, when every replica has it already |
| **A file for each ranking and hour, laid out by key and by site** | Chosen |

With blobs of an hour, the file system gives what a store would: an atomic replacement, retention by deletion, a backup by
copying, and a unit to fetch from a peer. It adds no native library, which a `noexec` temporary directory would refuse.

Samples are a function of the log, so replicas need no agreement, and a merge is a union by time. A site's `lag_ms` is dropped:
it is noise of about a byte a site, a fifth of the budget.

## Measurements

`java -cp benchmarks/target/benchmarks.jar io.edgetopk.benchmarks.coordinator.HistoryBenchmark DIRECTORY NEW_KEYS`: 30 days of a
5-minute window with 400 sites, whose loads vary by 2% a minute, and keys of 61 bytes with 8 random ones. One run a row, at a
load average of 29 to 36 on 32 cores, with the files in the page cache. Times are medians of 21, with JSON encoding.

| New keys a minute | Size, MB | Answer at a time, ms | One key over 1, 7 and 30 days, ms | Adding to a full hour, ms |
|---|---|---|---|---|
| 2 | 89.9 | 12 | 6, 21, 68 | 24 |
| 10 | 96.4 | 13 | 9, 46, 176 | 26 |
| 100 | 169.9 | 24 | 59, 309, 1,465 | 74 |

A ranking whose keys are all new every minute misses both targets: 4.3 million distinct keys have 35 MB of random bytes alone, and a
key query inflates every hour's list of keys.

## Blocks of keys

The key query inflated 6,000 keys for each hour. A Bloom filter would skip only the hours without the key, and the keys that people ask
about are in all of them. Format version 2 has blocks of 128 keys behind an index of first keys. 15f7ca6 against the commit "Index the
keys of a history file, and store scope and total", alternately on an idle 32-core VM, three runs each:

| New keys a minute | Size, MB | One key over 30 days, ms: before | After |
|---|---|---|---|
| 2 | 89.9, then 90.1 | 64, 63, 62 | 50, 50, 78 |
| 100 | 169.9, then 173.8 | 979, 1,026, 1,198 | 58, 52, 65 |

**The size at 100 new keys a minute stays missed, and no coder was tried,** because the benchmark's random bits alone come to the limit:

| Part | Values | Entropy of each, bits | MB |
|---|---|---|---|
| Keys | 4.32 million | 77 | 42 |
| Counts and their widths | 4.32 million | 31 | 17 |
| Watermarks | 17.28 million | 20 | 42 |

Only dropping data would leave room, and without the watermarks a stored answer could not be recounted.

## Sampling during an upgrade

Release 0.3 stores the answer that stood at the whole minute, and 0.2 the first one after it. `RollingUpgradeIT` found that replicas of
the two then gave different answers to one query, and `ReleasedDirectoryIT` that replaying an old log added points. The first guess was
that the second test was too strict. The cause of both was that the rule changed with the build, and it now changes with the feature level.

## 4,000 sites

`HistoryBenchmark DIRECTORY 2 4000 1`, one run each at a load average of 45 to 75 on 32 cores. A day has 19.1 MB before and after, so 30 days of six
rankings take 3.4 GB. The watermarks are nearly all of it.

| | Answer at a time, ms | One key over a day, ms | Adding to a full hour, ms |
|---|---|---|---|
| Format version 2 | 35 | 244 | 225 |
| Version 3 | 44 | 25 | 145 |

A key's history inflated every hour's sites, only to count those that lack events. Version 3 stores that count, and the sites in a section of their own.

Reading or adding one answer built an object for each site of all 60. I expected that to be the cost, and kept the sites as series of numbers. It saved
a third of an addition and nothing of a read, which leaves Deflate and the varints. At half of a full hour on average, adding takes 0.7% of a core for
4,000 x 6, so I stopped there.

Each open dashboard asks for the same stored answer once a minute, and 1,000 of them would take both reading threads for 20 s. Equal queries that have not started now share one result.

## Rules in release 0.5

The time is `ClusterClock`'s. It runs with the leader's monotonic clock, and follows a step of its wall clock only after at least half of
the reachable sites have agreed with it 5 s later. It is unknown for the first 5 s of a term, and the sampler dates those entries afterwards.
It advances only with entries, so a query about a time that it has not passed commits a barrier first.

A ranking has a directory, named after its name and id, with one file for each UTC hour. `HourCodec` describes the format.
Each sample rewrites the hour's file and renames it into place. An hour is deleted
once both that time and the replica's clock have passed its retention, but not within an hour of a step.

After a start, a snapshot's installation, a failed write or a wrong checksum, a replica may lack samples. It then merges its
peers' files, in chunks of 4 MiB, and again whenever a peer returns. A peer counts once it has applied the entries that this replica skipped.
A file that cannot be copied is logged and retried, and affects no other
ranking. Samples are missing only for minutes without a log entry, such as those without a leader or without sites.

| What waits | Until the replica has merged |
|---|---|
| A ranking's history queries (503) | That ranking from each reachable peer. With the replica, they must be a majority |
| `/readyz`, once after each start | Every ranking from enough peers for a majority, after trying each reachable one |
| The removal of a running replica | Every ranking from that replica |
