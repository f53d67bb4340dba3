# A follower counted copies of a generation, and left out generations by their names

Found by a model testing the clients and connectors.

| History | Showed as |
|---|---|
| An archive is written from a temporary name, as Logback 1.5 does | 2,700,000 for 1,500,000 lines |
| `cp access.log access.log.2027-01-09`, then a rotation | The copy counted again |
| The directory is moved with `cp -a` while `ship` is stopped | The live file counted again |
| `gunzip access.log.2.gz`, then four rotations in an outage | 5,000 of 7,000 lines |

**Cause.** A cursor took one file, chosen by inode and name. Any other rotated file was new unless the live file contained it,
and was excluded if its name looked older than a known one.

**Fix.** `CopyDetector` compares each file without a cursor with every cursor and every other generation. Exclusion needs an old
modification time as well, or the absence of a rotation. An archive is hidden behind a plain file only if their contents agree.

"A repeated file is always a copy" would lose the equal generations of logs without times, which existing tests require to count. So a repeated file is
separate if a rotation explains its name and time, and its content is not distinctive. If it is distinctive, an interrupted `copytruncate` and
two generations leave the same directory, and `ship` stops. It also stops at a live file that starts like a shipped one and lacks some of its lines.

**Wrong guesses**, found by the tests:
- That a copy need only be compared with files that are not copies. With two dated copies of one generation, `ship` stopped needlessly.
- That a file with the cursor's inode number was renamed. After a move of the directory a copy reused it, and `ship` stopped needlessly in 2 of 130 seeds.
- That a decoder returns what it has of an incomplete archive. It discards the read that meets the end, so an archive of under 64 KiB of lines had no head.

**Cost.** A copy is compared with its original in each resolution, which decompresses an archive. 400 cursors of vanished files are kept instead of 64, at about 2 KiB
each. Neither was timed. An ambiguous directory stops the shipper until an operator removes the copy.

**Tests.** `RepeatedContentTest`, and `RotationModelTest.countsEachLineOnceWithCopiesAndOtherNames`, of whose first 30 seeds 28 fail without this fix and that of
[runs without following](one-shot-counts-shipped-content-again.md).
