# A shipper that holds what it cannot prove, and a site that holds the position

## Problem

Twelve known issues of 0.4.0 were guesses about a directory's history, from names, dates and times. Each repair added a rule for
one layout. With Caddy, whose rotations are named `access-TIME.log.gz`, 3,378 of 4,000 lines were counted, without a message. And a site that was
restored from a backup never got its lost lines again: the shipper answered `sequence_gap` with a new producer id.

## Which files count

| Option | Result |
|---|---|
| More rules for names | Some histories leave equal directories, so rules cannot finish |
| Count only the files that were seen at the path, and hold all others | Simplest, but two rotations during a stop would need an operator, also with Debian's own logrotate rule |
| Stop at an ambiguity, as 0.4.0 did | One old file stops the live ranking |
| A hard link to each generation in the state directory | `fs.protected_hardlinks=1` refuses it to a reader, and it misses a truncation |
| **Prove an unseen file new by an interval and a name; hold the rest, and continue** | Chosen |

The watcher has its own thread and opens each file at once, so an outage of the site no longer hides rotations. Directory events name a file that lived
for less than a poll. One table serves all paths, so two names of one file are one generation without any check.

The aim was half of the code, and it was missed. The package had 6,061 lines, and has about 6,700. The classes that decide about files went from
about 3,100 to 2,200. The rest is new: the table that processes share, positions and checkpoints, patterns, holds, and the import of old states.

## Where the position is

| Option | Result |
|---|---|
| Ranges of source offsets for each record, as for Fluent Bit | 40 bytes of memory a record, and no way to ask where to resume |
| One offset for the whole shipper, mapped to files by a journal | After a fork, the same offset means different lines at the two branches |
| **One offset for each generation, advanced by compare-and-set** | Chosen. The pending batch, its copy and its cancellation disappear |

- An idle shipper must notice a restore. Only a start can move a position back, so each start has a process id, which every batch names.
- The site's offsets alone would hide a restored *table*, which lacks later generations and would count them again. One more stream counts the table's streams.
- After a reset, the cluster keeps the old log up to a watermark. The shipper logs the watermark of each acknowledgement, and resumes there. A batch that
  was never acknowledged cannot be placed, as other senders move the watermark too. It is sent again, with a warning.
- The copy of the batch in flight is gone. It saved at most 4 MiB of a file that was deleted while `ship` was down, and cost a second write of every byte.

## What the model test and the old tests found

| Wrong guess | Fault | Repair |
|---|---|---|
| A rotated file with the previous content is its continuation | After a move to another disk, a dated copy took the generation, and the live file counted again | The live file is matched first |
| Any past interval can prove a file | An old file that was restored later counted | Only the interval in which it appeared, or a newly given glob |
| An archive without a decodable head is empty | A half-written archive counted beside its original | It is held until it is complete |
| Equal first KiBs with ten records are distinctive | A long header held every generation | The head itself needs two different records, or a time |
| A scan can look at every file of its directory | With 300 logs under one pattern, a rotation of all took 34 CPU-seconds | A scan skips other logs' files, and a stale listing ends the poll: 11 s, on a loaded machine |
| `IOUtils.skip` is harmless | Its buffer is shared between threads, and a decoder reads its output again. Concurrent logs got false corruptions and a wrong offset | A buffer for each call |

## What remains

An edited rotation counts again if nothing orders its name, because the live file was empty or a glob names it, and if retention or a copy explains the
original's absence, and an unseen rotation has renamed it. Holding those too would hold the ordinary rotations of a quiet log. Of 720 further model runs (seeds 100 to 219),
two showed this. Two more read a headerless CSV file with an older header while the generation between them was held, and one held a late write.

A run on 3 million combined lines took 3.5 to 3.8 CPU-seconds, against 3.0 to 3.2 in 0.4.0 (three alternating runs on a loaded machine). About 0.2 s of
that is the start. The rest has not been located.

## Rules in release 0.5

A *generation* here is a file generation.

A *fingerprint* is the first KiB of a content, and a checksum of the last KiB that was sent or sampled. Content is *distinctive* if its
first 64 KiB have two different records, and either times or at least 10 records. A scan decides in this order:

| A file | Is |
|---|---|
| Has the inode, the birth time and the fingerprint of a generation | That generation |
| Has the fingerprint of a generation whose file is gone | Its continuation, if the content is distinctive or no unseen rotation can have that name and time |
| Is at the followed path | New. It is held if it repeats time-stamped lines, a file of its pattern whose name it has with a number, or the start of a previous file that is gone |
| Repeats distinctive content of a present file | A copy. It is held if an unseen rotation can have repeated that content |
| Has a rotated name, and the proof below | New |
| Has a rotated name, and is older than the first run | Excluded. A run that names it ships it |
| Has a rotated name; or a similar one and the time of an unseen rotation, while the scheme is unknown | Held |

A name is *rotated* if logrotate gives it, `--rotated` matches it, or the file system has reported the rename. An unseen file is
proven new if all of these hold:

- The path changed its generation while nothing watched, and the file was last written in that interval.
- The generation from before the interval has been found, so the file is not its edited copy.
- Its logrotate name is newer than that generation's. Without such an order, no known file of its name has vanished, nor one that retention would have kept.

A file that left the path before a scan saw it is compared through its open descriptor. It is new unless it repeats a known generation.

A partial last line waits for its line feed, and in a rotated file for `--rotation-wait` without writes. Leading NULs of a writer
without `O_APPEND` are skipped. An archive of more than 1 MiB is recognized by its head and its time or gzip trailer; any other is
decompressed for the comparison, which delays the live file. A named file is compared by the CRC32C of all its shipped bytes.

The table keeps every named file, and the last 2,000 followed generations whose files are gone. The first run imports the state files of versions 3
and 4, and leaves markers that older releases refuse. When a site answers, their pending batch is settled by its producer sequence, and the stream starts after it.
