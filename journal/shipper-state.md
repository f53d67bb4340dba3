# Where the shipper's state lives, and what it holds

## Problem

A site counts a batch once if it is resent with the same producer, sequence and body. So after a crash the shipper must
produce the very same bytes again, and must know which lines they covered.

## What to save

| Option | Verdict |
|---|---|
| No state: derive the producer from a hash of the file, cut batches at fixed offsets | Rejected on paper. It needs no directory, but a growing file has no fixed last batch, a new version or `--key` changes the bodies, and two distinct files with equal content count once |
| Save the byte range of the pending batch, and parse it again | Rejected on paper. Rotation can delete the range while the shipper is down, and the options can differ at the restart |
| **Save the pending body with its sequence and the position after it** | Chosen. Recovery is "resend, then continue", whatever has happened to the input |

The cost is one file write and two syncs a batch. With the state in memory instead of on disk, 6 million keys took 5.3 to
6.2 s instead of 6.8 to 7.4 s (three alternating runs, on a machine with a load average of 70 on 32 cores).

With `--follow` the log itself is synced before a position in it is saved. Otherwise a power loss can leave the file
shorter than the position, which looks like a truncation and would count the whole file again.

## What identifies the state

- **The site's log id, not its URL or name.** The first thing that a new user does is delete a local cluster, start another
  on the same port and ship the same file. Keyed by URL, that would send nothing.
- **The path with `--follow`, the content without.** See the next section.
- **One file and one lock for each source**, so that several processes can ship different files to one site.
- **Not the format.** Changing `--key` on a followed log must not count its lines again. The one real need, a first run with
  the wrong `--format`, is met by saving nothing when every line was rejected.

## A rotated file that is shipped without following

At first the path alone named the state, so `access.log.1` counted again after it was shipped as `access.log`, and a
nightly `ship access.log*` counted every generation once a night. That was documented, and still a wrong result.

| Option | Verdict |
|---|---|
| One state for each log name without its suffix, with a history of generations | Rejected on paper. `access_8080` and `access_8081` would share a lock. The history is rewritten with each batch, and a bound on it counts old archives again |
| Content alone | Rejected on paper. Equal files are legitimate, as `part-1` and `part-2` of a key list are |
| The first and last KiB as the proof | Rejected. Key lists repeat; a test has two generations that differ only in the middle |
| **One state for each file, found by its first KiB, proved by a CRC32C of the shipped part and by the inode or the name** | Chosen. The pending batch moves with the file to its new name |

The price is that a rerun reads the shipped part again, as it always did for gzip: 2.2 s for a 556 MB combined log, with
the JVM's start. Shipping that log took 3.4 to 3.7 s instead of 3.3 to 3.5 s, and 4.7 to 4.8 s of user time instead of 4.2
to 4.6 s, for the checksum and the search for CRs together (three alternating runs on a shared machine).

The two modes meet in two places. A follower looks up each file that it has no cursor for, except a new live file after
a rotation, which is new by construction. A run without `--follow` on a followed log continues the follower to its end:
the follower forgets finished files, so only it can tell what is left. Files that its first run left out are told apart by
modification time. The first rule, "not older than the first live file, and starts like it", lost a file with a late
write and a common header in 1 of 200 random histories; the time must be equal.

## CR line ends

Such a file was one line, and the access-log parser ignores what follows the status, so it counted as one request with
exit code 0. Splitting at CR would give the clean result, but would cut a key that contains a CR into two wrong keys.
Detecting the convention from the first chunk misses mixed files. Each line with a CR inside is now rejected with that cause.

## A site that lost acknowledged batches

At first every 409 stopped the shipper, and the only way on was to delete the state and count the live file twice. A gap
proves that the site lacks the pending batch, so the shipper now warns and continues under a new producer id. A conflict
or a sequence that is too old means that the state is behind the site, and still stops it.

## Speed and memory

Three alternating runs of `benchmarks/clients --lines 6000000 --seed 7` on an idle machine, before and after two changes
made together. The first acts only on `--follow`.

| Change | Figure | Before | After |
|---|---|---|---|
| Pause 50 ms between polls unless there is a backlog | Lines per CPU-second at 200,000 lines/s | 555,000 to 611,000 | 617,000 to 623,000 |
| | Median age of the oldest unsaved line | 35 to 37 ms | 49 ms |
| Serial collector with a 24 MB young generation | Peak resident MB, combined log | 263 to 270 | 136 to 140 |
| | Peak resident MB, JSON log | 817 to 1,245 | 166 to 184 |

The pause was expected to save far more than 5%. Without it the syncs evidently paced the loop already. It stays because it
bounds the syncs on the edge machine's log disk to 20 polls a second, whatever that disk's speed.

Batches of 4 MiB instead of 1 MiB gained nothing (7.3 to 9.0 s against 6.8 to 7.4 s, on the loaded machine). Keys and
combined lines ship at nearly the same rate, so parsing is not the limit. One batch is in flight at a time, and its save,
its transfer and the site's commit run in sequence; overlapping them needs two pending batches in the state file, and was
not built, as the rate is five times what a site receives.

## Raw lines, and no saved body

Rankings are defined in the cluster, so the shipper cannot know which fields matter, and sends whole lines. Saving the
pending body would then write and sync the whole log a second time on the edge server: 40 MB/s, or 3.4 TB a day.

| Option | Verdict |
|---|---|
| Keep saving the body | Rejected for that cost |
| Source offsets: the site skips byte ranges that it has counted | Rejected on paper. It needs no sync for each batch, but the site would keep a source for every generation for ever, and a range alone does not show that a file was replaced |
| Save the range, and send the same bytes again | Rejected as before: rotation can delete them, and the site then waits for a batch that nobody has |
| **Save the cursors before and after the batch; after a crash, send an empty batch with its sequence** | Chosen. The reply says which cursors hold, and a delayed original can no longer be saved. The site needed no change |

The cost: one batch of lines that were read, not acknowledged, and whose file vanished while the shipper was down is no
longer recovered from the state. The lines after that batch were lost in that case before too.

The same step fixes HTTP 413. A fixed batch size below nginx's 1 MiB would have fixed one proxy. Halving after any 413 is
safe only if the refused batch cannot have been saved by an earlier attempt, which the empty batch settles. One trap: after a
real conflict the pending record must be removed, or the next run reads the conflict as proof that its batch was saved.

The state file became a log of records, because each generation now has a cursor of 2 KiB, and rewriting 1,000 of them for
each batch was out of the question. An append also takes one sync instead of two. With no parsing left to overlap, the
sender thread and its queue went: the follower reads, saves and sends on one thread.

The state now records the format of its last batch, only to warn. It still does not identify the state.
