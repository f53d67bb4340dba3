# Separate logs that start with the same health checks were taken for copies

Found by a model testing the identification of files by content, before its release. 0.3.0 counted each history that was run on it exactly.

| History | Effect | Cause | Fix |
|---|---|---|---|
| `edge-1.log` and `edge-2.log` have equal lines | Lost lines | Names that differ in any number were one log | Both must be generations of one live file; otherwise the second is refused |
| `edge-a/access.log` is compressed, then `edge-b/access.log` is shipped | Lost lines | Equal names matched in any two directories | One directory must contain the other, or the content is distinctive and gone from its log |
| `access.log.1` has one constant line, with which `access.log` starts | Lost lines | A rotated name sufficed for a partial copy | It needs distinctive content, or the name of the original's archive |
| An excluded generation starts like the followed file | Lost lines | It was passed to the follower that excludes it | That follower's cursors are not searched |
| Another server's shorter log starts like a followed file | Taken for its rotation | An equal head sufficed | It must be a prefix of that generation, if that is present |
| A shorter log has an equal first KiB | Refused | An original that differs was taken for gone | A present original proves that the file is new |
| Each generation has an equal first KiB | The follower stopped at every start | The live file was compared with deleted generations | No error after a visible rotation, or for a head that two cursors have |
| 150 small archives beside 9,850 others | 45 were shipped in 45 s | Each file read the heads of all others | Only names that can be its original are read |

**Cost.** A partial copy that is not distinctive counts again, as in 0.3.0. Small files named as rotations of one live file still read each other's heads.

**Test.** `SimilarLogsTest`. The last row has no test.
