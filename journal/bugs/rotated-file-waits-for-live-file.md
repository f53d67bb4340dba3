# A new rotated file waited for a change of the live file

**Found by** a model testing the shipper.

**Symptom.** A file with unshipped lines got a rotated name while the live file was absent or unchanged. It was shipped only at the next rotation or start.

**Cause.** Only the live file and the known rotated files were polled.

**Not fixed** (`checks/known-bugs/clients/rotated-file-waits`). Two attempts listed the directory's names once a second, and resolved the files if the log had a new one. Both were undone.

1. Beside an empty live file too. Reading the resolver showed that this can turn the delay into a loss: while the live file is unchanged, a new file beside a link's target
   counts as old, and is excluded for good. Beside a live file with lines, it would also ship each temporary extract that has a rotated name.
2. Only while the live file was absent. A model testing the shipper then decompressed an archive from before the first run with `bzip2 -d`, and all of it was shipped. The resolver ran while the tool was still writing,
   so the file had the present time. At the next live file, the tool has usually restored the old one.

**Test** of the second attempt's bug: `LateFileTest.oldFileThatIsRestoredWhileTheLiveFileIsAbsentIsNotNew`.
