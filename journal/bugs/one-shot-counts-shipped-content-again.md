# A run without `--follow` counted shipped lines again

Found by a model testing the clients and connectors.

| History | Cause | Fix |
|---|---|---|
| `ship access.log*` while gzip writes an archive | A match needed all shipped bytes | A shorter file is left out if it is a prefix of the original, and refused if that is gone |
| `olddir` with `compress` | A new inode needed the same directory | The directory is ignored once the original is gone, and the name too for distinctive content |
| A followed log is rotated to `access.1.log` | Follow states were found only by name | All follow states are searched by inode and content, and the follower reads the file's rest |
| A file gets its last lines during the run, and is then moved to another directory | Its other time and its lack of growth were taken for a reused inode | Distinctive content on the same inode continues the cursor |
| The first lines arrive just after the empty file was opened | The state was named by the head that was read first | The head is read again after the first chunk, and a change restarts the lookup |

Each counted lines twice; only the first gave an error, afterwards.

**Wrong guesses**, found by the model test: that the original of a partial copy still has its inode, and that a copy finds its original's state by its own
head. A copy under 1 KiB does not, so the heads of the same log's other files are looked up too. If its original has left the directory, such a copy still
counts again, as does one with a constant first KiB.

**Cost.** Each file loads the states of all followed logs, and a file under 1 KiB reads the heads of its log's other files. This was not timed. A file that
repeats distinctive lines of another log is refused without `--again`: it can be a backup, or a second server that logged the same health checks.
`ShipSamplesIT` has such samples, and therefore gives each its own state directory.

**Tests.** `RepeatedContentTest`, `SavedPositionTest.continuesAFileThatGrewDuringTheRunAndWasMoved` and `RotationModelTest.countsEachLineOnceWithCopiesAndOtherNames`.
