# A new rotated file waited for a change of the live file

**Found by** a model testing the shipper.

**Symptom.** A file with unshipped lines got a rotated name while the live file was absent or unchanged. It was shipped only at the next rotation or start.

**Cause.** Only the live file and the known rotated files were polled.

**Fix.** While the live file is absent, the follower lists the directory's names once a second, and resolves the files if the log has a new one.

**Undone.** The first version also did so beside an empty live file. Reading the resolver showed that this can turn the delay into a loss: while the live file is unchanged, a new file beside a link's target
counts as old, and is excluded for good. Beside a live file with lines, it would also ship each temporary extract that has a rotated name.

**Still open.** Beside an existing live file, the delay remains (`checks/known-bugs/clients/rotated-file-waits`).

**Cost.** One listing a second for each absent live file.

**Test.** `LateFileTest.shipsARotatedFileThatAppearsWhileTheLiveFileIsAbsent`.
