# The site's log: key ids, snapshots and torn frames

## Problem

A site may write 25 bytes an event, snapshots included, and a key alone is 64. It must restart within 5 s with
5 million keys, and tell a torn write from damage to acknowledged data.

## Encoding

| Option | Bytes an event | Verdict |
|---|---|---|
| Raw keys | 65 | Over the limit by arithmetic. Replay would hash every event again. Not built. |
| Compress each batch | not measured | A batch repeats few keys, and the benchmark's keys are mostly random hexadecimal digits. Not built. |
| **Log a key once, then its id** | 3.0 | Chosen. Replay is an array increment. |

The id comes from the table, so the lookup has to precede the write, and the count must wait for the sync. That looked
like a second cache miss for each event, and it is one. It also made a full disk simple: a refused group leaves only
keys with a count of 0, which the next frame defines. Nothing is ever undone.

Ingest, recovery and mirrors apply the same records with the same code.

## Snapshots

A snapshot is due when the events in the log take half as many bytes as the keys: every 53 million events at 5 million
keys, which adds 6.3 bytes an event. Key definitions do not count as growth, because a snapshot would hold the same
bytes. Counting them would rewrite a growing table again and again.

Keys never change, so the background thread reads them in place. Only the counts are copied on the writer thread, as
varints.

## Torn or corrupt

A frame is written only after the previous one is synced, so a valid frame after an invalid one proves corruption. That
leaves the last frame, which is acknowledged in nearly every crash.

A commit record after each frame does not work. It is unsynced together with the next frame, so a power loss can keep
that frame and drop the record, which reads as corruption. A separate `commit-mark` file, overwritten after each sync
and never synced, is always a true lower bound. It also exposes a truncated or deleted last segment.

## Preallocation

Thread CPU and wall time of a 3,100-byte write and `fdatasync`, 500 of each in turn, two runs on a busy VM with ext4:

| File | CPU, µs | Wall, µs |
|---|---|---|
| Append | 245, 240 | 1,030, 799 |
| Append, and the commit mark | 265, 253 | 1,056, 763 |
| Filled with zeros | 167, 155 | 711, 511 |
| **Filled with zeros, and the commit mark** | 179, 176 | 715, 550 |

The log therefore writes 256 KiB of zeros ahead, but only after frames of up to 16 KiB, where the sync's fixed cost
matters. It costs 3 more bytes an event there. An export to a mirror must stop at the last frame, because the zeros can
be overwritten while they are copied.

## A full disk at start

A site exited when it could not save its incarnation.

| Option | Verdict |
|---|---|
| Report at once, and save the incarnation later | Unsafe. After a crash the coordinator would hold an incarnation that the log lacks, which reads as a rollback. |
| Wait for free space before the recovery | It can wait for ever, because the recovery deletes the unfinished files that may fill the disk. |
| **Recover once, wait until a probe write succeeds, then start as usual** | Chosen. It also covers a new store and a mirror epoch. The log is read twice. |

On a full tmpfs, the first attempt did not wait at all: cutting off the preallocated zeros freed enough. Without them the
site answered 503 with the cause, and accepted events within a second of finding space.

## Tests

`CrashModelTest` compares the store with a list of events, under crashes at any disk operation, torn sectors, lost
directory changes and full disks. 10,000 seeds passed once, and 200 run in the build.

Of 14 bugs planted in a copy (dropped syncs, stale bounds, lost sender updates), it caught 12 within 73 seeds.
One survivor was the missing directory sync at start, which needs a kill and then a power loss at the right operations;
`RecoveryTest` now has that case. The other removed a check that matters only if someone deletes the newest snapshot.

## Rules in release 0.5

All batches of the group are one log frame. New keys beyond 2 MiB precede it in frames of their own, and all
of these are one new segment, which gets its name when it is synced. A second sync saves the commit mark. With mirrors,
one of them must do both too.

| State | In memory | On disk, once evicted |
|---|---|---|
| Producer | The last sequence, and the positions, time and body fingerprint of the last 32 batches | The last batch |
| Source | The ranges of counted offsets, in pages of 4,096. Adjacent ranges are one | The same |

These states take 8 MiB of heap. Beyond that the least recently active move to runs, so a retry is recognised however late it
comes. Each producer id ever used keeps about 40 bytes plus its length on disk, and each gap in a source about 10.

A site loads the latest snapshot, opens the widest runs that cover its spills, replays the log and appends an
incarnation. It deletes the files that a crash has left unfinished. Events refer to keys only by id, so `KeyReplay` fills the dictionary
beside them, and its index is ordered once at the end. The time follows the log since the last spill, and so `--memory-limit`.

| Finding | Result |
|---|---|
| An invalid last frame above the commit mark | It was never acknowledged, and is cut off. |
| An invalid frame below the commit mark, or before a valid frame | The site refuses to start, and names the file and the offset. |
| A missing or truncated file, or a damaged snapshot | The same |
| A damaged block in a run | The site exits when a lookup, a merge or a copy for a mirror reads it. |
| An empty directory or an older backup | The site starts. The coordinator detects it, see operations.md. |

Copy a data directory only while its site is stopped, or from an atomic file system snapshot. Keep its mode, as `cp -a` does:
every node sets 0700 on its data directory if other users could enter it, because keys can be client addresses. It only warns about a
directory that has the sticky bit or files of another user. `bin/edgetopk` also keeps other users from reading the files that a node creates.
