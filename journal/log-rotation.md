# Following a log across rotations

## Problem

`ship --follow` must count each line once when files are renamed, copied, truncated and compressed, possibly several times
while it is down. Names shift, ext4 reuses a freed inode at once, and files can start alike.

## Options

| Identity of a file | Fails when |
|---|---|
| Inode | It is reused, or the content moves to a copy or an archive |
| First bytes | Files start alike, or are still empty |
| Modification time after a checkpoint | An old file gets late writes or is touched |
| **Inode, first and last KiB of the consumed part, and the rotated files present** | A new generation on the same inode begins with all of the previous one |

One resolver runs at the start and after every replacement or truncation, so there is no separate path for "rotated while
down". The running process only adds evidence: an open file's inode cannot have been reused.

## What the random histories found

The 19 scripted cases passed on the first run. A seeded test that interleaves appends, both kinds of rotation, compression,
late writes, single polls and restarts failed 10 of its first 60 seeds. Each cause was a wrong assumption:

| Assumption | Effect | Fix |
|---|---|---|
| An open file can be drained through its descriptor, whatever else appears | An unread file was also counted through its archive | A file without a fingerprint yields to new rotated files |
| Idle at the last read means drained | Late writes just before compression were lost | Compare the position with the size before closing |
| A cursor at offset 0 can trust its inode | The inode was reused by a copy in progress, which counted twice | Such a cursor cannot claim a copy of the live file |
| The first KiB is enough to recognise an open file's archive | One cursor took another generation's archive | Also compare the size in the gzip trailer, or else decompress |
| A cursor's start time is when its file was opened | It matched an older generation of equal head and size | Use the time of its first content |

For the fourth, preferring archives newer than the finished files was tried first. 7 of 500 seeds still failed, some
because of it: it was one more guess and not evidence. Always decompressing would be exact, but stalls the live file for as long
as a whole generation takes to inflate.

Reading the fix of the third showed a case that the test does not generate: a copy that is still 0 bytes long was taken
for a new file. An empty rotated file is now ignored while the live inode is unchanged.

## What real concurrency found

Those histories change files only between polls. A run with a writer, real logrotate about three times a second, and a
SIGKILL of `ship` every 5 s was exact with rename (347,341 lines), but counted 87 of 336,572 lines twice with `copytruncate`.
The resolver reads the live file several times. A truncation in between let the cursor stay on the live file and also made
the copy a new file; comparing two directory listings does not see a truncation. The result is now discarded if the end of
the live file has changed. The regression test fails in 11 of 12 runs without that check.

Afterwards all three modes were exact: rename, `copytruncate`, and `copytruncate` with a writer that does not append
(280 to 314 rotations and 18 to 24 kills each). In the last mode the shipper fell behind until the rotations stopped: each
archive began with megabytes of NULs, so a resolution took longer than the time to the next rotation and had to restart.
That needs rotations less than a second apart, and was left as it is.

## Longer runs

1,500 seeds of the random histories then lost lines in two. A reused live inode made an empty rotated file look like a copy
for good, so its late writes were missed; such a file is now watched until it changes. And a late write to an older file
moved the horizon past a newer one that was found but not yet read, and then compressed during a restart; its saved
modification time now identifies it. After that, 2,738 seeds passed.

A second run with real logrotate then counted 588 of 167,930 lines twice with `copytruncate`. The simulated rotation had
given an archive the modification time of its copy, but logrotate gives it the earlier time of the live file. A cursor that
began in the copy therefore refused the archive as too old, and the archive counted as new. A cursor now also claims an
older archive after a full comparison, if that archive would otherwise be new.
Five further runs with `copytruncate` (1.16 million lines, 1,134 rotations, 69 kills) and one with rename were exact.

## Deletions, pending batches and links

Those histories never deleted a file, split a line, or crashed with a batch pending. `RotationModelTest` replaces them and
does all three, and mixes in runs without `--follow`. Run more seeds with
`mvn test -pl client -Dtest=RotationModelTest -DfirstSeed=1000 -Dseeds=300`. Of its first 200 seeds with `--follow`, 6
failed, for the first two causes below. The third showed in 2 of 750 after the first fix had made it more likely. The
fourth was found by reading, and the fifth by a scripted test for the first. Adding writes between a copy and its
truncation then failed 6 of 450 seeds: one for the first cause with an empty live file, and five until the sixth fix.

| Assumption | Effect | Fix |
|---|---|---|
| A new live inode means a rename, so no rotated file is a copy in progress | After the live file was deleted and recreated, a copy counted twice | A file can also be a copy if the old live file is missing, or if it was written after the live file |
| Equal first KiB and equal size identify an open file's archive | Once that file was deleted, a generation with the same header and size was lost | Only for gzip of more than 1 MiB; all else is compared at its tail too |
| An empty rotated file is watched until it changes | After a restart or compression, its name was older than a claimed one, and its late writes were lost | The checkpoint records that there is such a file, and names then exclude nothing |
| An inode has one name in the directory | With a link as the path, as cronolog and `rotatelogs -L` make, each restart counted the live file again | The listing omits siblings that have the live inode |
| Only an archive can be older than its cursor | If reading began between a copy and its truncation, the copy counted again | The second search for a copy, down to the horizon, is now the same code as the first |
| A file is intact if it has the consumed part | With only a header consumed, a buffered partial line was joined with the next generation: `line 1` and `8 end` made a key that was never written | The check covers the buffer too |

Treating every prefix of the live file as a copy would be simpler than the first fix, but would lose a renamed generation
that the live file repeats.

Afterwards seeds 0 to 899 and 1,000 to 1,899 passed in both modes, except 1,734: an empty rotated file was no longer watched
once a finished archive had moved the horizon past it. With that fixed, seeds 1,700 to 2,449 passed, except 2,174, which
was left until birth times were used (see below). There an empty live file is deleted while the shipper is down, a copy reuses its inode, and the shipper starts
before the truncation but after a further write. The directory then looks exactly like a rename whose content the new
file repeats, so one of the two has to be wrong. Whether a seed shows it depends on the file system's choice of inodes.

Real logrotate with `delaycompress`, every 0.7 s for 35 s, was exact in eight runs: twice each of rename and
`copytruncate`, with `--follow` and with repeated `ship access.log*` (2.55 million lines, 409 rotations, 80 kills).
The writer paused during each rotation, so these runs do not cover lines between a copy and its
truncation.

## Changed modification times

A finished file was known only by a modification time below the horizon, so `touch` or a restore made it new. The model
now touches one file or all, and replaces rotated files with copies, in three of four seeds. 13 of its first 30 seeds with
`--follow` failed.

| Option | Result |
|---|---|
| A set of finished contents in place of the horizon | Not built: it loses a generation that repeats a retained file |
| A checksum of all of each file | Not built: free for gzip, but reading a plain generation stalls the live file at each rotation |
| **Record each rotated file, and restore the time with which its content was first listed** | The resolver works as if nothing was touched. It also covers the files that the first run excluded |

The identity is the size, a CRC-32 of the first KiB, and the CRC-32 of the gzip trailer or of a plain file's last MiB. A
file is opened only when its metadata changes. It is read in full only if it exceeds 1 MiB, and has both been compressed
(or decompressed) and got a later time.

Equal content is not enough, because a rotation can delete a file and create an equal one. The inode with its birth time,
or an unchanged modification time, settles it. Otherwise the content must be unique, the order of the names preserved, and
the file not the only possible result of a rotation that the live file shows. What remains is ambiguous: a restore, and a
deletion followed by an equal generation, leave the same directory. That is taken for a restore, as logs with timestamps
never repeat. The horizon alone counted such a generation, so this is the cost of the change. For the same reason the model
does not touch an empty live file; a scripted test does.

| Assumption | Effect | Fix |
|---|---|---|
| Restoring times is enough | A file touched before its first listing moved the horizon past a copy that awaited its truncation, whose unread lines were lost. Found by reading | The checkpoint has the times of such copies |
| Only an empty cursor can mistake a reused inode | A cursor that had consumed only a header continued in a restored older file (seed 3,276; 1 of 1,000) | The birth time is checked for every rotated file that is not open |
| Birth times are always there | With them disabled, 5 of 300 seeds failed for the same cause | An older known file that had another inode is not a renamed file |

Old and new code ran alternately, three times each, in a warm JVM with cached files and an in-process site:

| Archives | State file | First start | Restart | Batch of one line, with its syncs |
|---|---|---|---|---|
| 14, before | 1.7 kB | 25 to 34 ms | 8 ms | 7.2 to 10.3 ms |
| 14, after | 3.3 kB | 30 to 51 ms | 10 to 13 ms | 8.4 to 9.2 ms |
| 1,000, before | 1.7 kB | 149 to 180 ms | 32 to 54 ms | 7.6 to 9.2 ms |
| 1,000, after | 108 kB | 212 to 253 ms | 76 to 87 ms | 8.8 to 11.4 ms |

Real logrotate with `delaycompress` made 100 rotations of 2,000 lines. `touch` of all files followed a third of them, and
`cp` and `mv` of each rotated file another third; the follower restarted about 40 times. With rename, the old code counted
206,000 lines in both runs and the new code 200,000. With `copytruncate`, both were exact in both runs.

## Birth times

Seed 2,174 was left because two histories seemed to give the same directory. They differ in the birth time: a renamed file
keeps it, and a copy that reuses the inode has a later one. OpenJDK 17.0.15 reports it on ext4 and tmpfs. A JDK without
support reports the modification time, so birth times are used only if they differ from it for some file of the log.
The seed passes with them and fails without. Their resolution is a tick of the kernel's clock, 4 ms in these runs.

The live file is not checked, since a false mismatch, as after a change of the JDK, would count all of it again. A rotated
file is then still found as a copy. Waiting for the truncation was not built: after a real rename there is none, so the
file would wait until the next rotation.

With the final code, seeds 4,300 to 5,199 passed in both modes, and 5,200 to 5,799 passed with birth times disabled.

## One cursor for each generation

Finished files had no cursor, and were told from new ones by a horizon of modification times. Every later fix added state to
protect that horizon: known files with their original times, pending copies, undecided files, the origin. Now each
generation in the directory keeps its cursor, a file is new if it continues none, and all of those are gone.

| Option | Verdict |
|---|---|
| Drop the recognition of touched and restored files | Rejected: it brings back double counts that were fixed |
| Content alone | Rejected as before: equal generations are legitimate |
| An order-preserving alignment of cursors and files with scores | Not built. Scores would be constants without a reason |
| **Passes by strength of evidence, all with the same fingerprint test** | Chosen |

The scripted tests passed unchanged, except one on files shipped without following, whose new name was no longer saved by a run
without new lines. 2 of 200 new seeds of the model lost a generation. A vanished archive's cursor took a new, smaller archive
with the same 1 KiB header for its own half-written restore. Two wrong assumptions: that a file older than any matched one
cannot be new, although a cursor that was found but not yet read stands for exactly such a file; and that an equal head with
a smaller size is enough for "shorter".

Known wrong counts, before and after:

| History | Before | After |
|---|---|---|
| A restored file was found missing or half written | Counted twice | Right, unless the live file was empty when last read and has changed since |
| Restored files of equal content | Counted twice | The same |
| The only rotated file is restored, and the empty live file too | Counted twice | Right if the live file was restored first |
| A new generation equals a just-deleted one | Skipped | Right if a line of it had been read, or the deletion was seen |
| Rotation changes from indexes to dates while `ship` is down | Later generations lost (from reading the code) | Right: names are compared only within one scheme |

What remains is not a matter of code: both histories leave the same names, contents and order of times.

The matching code did not get shorter: 454 lines for `CursorMatcher` and `RotationResolver`, against 486 for the resolver, the
known-file matcher and their records. The gain is that the saved state has one kind of entry.
