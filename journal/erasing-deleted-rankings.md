# Erasing a deleted ranking from the coordinators' disks

## Problem

`rankings delete` promises to remove the ranking's data from every node, and keys can be client addresses. A coordinator kept
them in three places. A snapshot is replaced only after 16 MiB of entries, which a quiet cluster takes days to write. Two snapshots
were kept. And Ratis purges only closed log segments, of 8 MiB, and never the last 64 entries.

## Options

| Option | Outcome |
|---|---|
| A snapshot at the deletion | Not enough: the open segment has every key that was reported, and reports under way are logged after the deletion |
| Close the segment by a new term, or by 8 MiB of padding | Not built. Both use public methods, but one is a failover and the other delays a tick |
| Erase every 30 s, whatever happened | Not built: a replica that is down for 30 s would always need a snapshot |
| Encrypt each ranking's entries, and delete the key | Not built: a new format, and the key is replicated state too |
| **Each replica closes its segment, commits a barrier, takes a snapshot at it, and deletes the closed segments** | Chosen. It needs reflection, for the same calls that Ratis makes when it installs a snapshot |

An erasure starts 10 to 25 s after the deletion, at a multiple of 15 s, so fifty deletions in a row cost about four snapshots.
The barrier keeps the log from becoming empty, a state that a Ratis leader otherwise never has.

Nothing records that an erasure is due. A restart either replays the deletion or loads a snapshot, and loading a snapshot
schedules an erasure too. That also removes what release 0.2 left behind. A replica that is down, or has no majority, erases when it is back.

The second snapshot served no purpose, since the log before the latest was already purged. Ratis also left the files of an
interrupted installation in `tmp/` for good.

*Wrong guess:* that the test could search the log for the key. Reports compress their keys, so it checks the segments' indexes.
