# A link to `access-DATE.log` lost lines when it moved during an outage

**Found by** a model testing the operator's tools. 0.3.0 has it too.

**Symptom.** After two moves, the file between was never shipped, without a message. With the targets in another directory, one move while `ship` was down lost the previous file's rest.

**Cause.** Only a final date makes a target's sibling a rotation, and other siblings in its directory were not listed.

**Fix.** Siblings that differ only in numbers are listed, so the previous target is found by its inode and fingerprint. If a file's date is between that target's and the present one's, and it was written since the last
poll and is unshipped, `ship` stops and names it. After a run without `--follow` on that file, it continues.

Reading all such siblings was not tried: the same rule for final dates [shipped old files and other logs](dated-link-targets-were-skipped.md) in three versions, and existing states have no cursors for these files.

**Cost.** An outage of `ship` or its site that spans two moves needs an operator.

**Still open.** If the previous target was compressed or deleted meanwhile, its name is unknown, and its rest and the files between are lost with a warning
(`checks/known-bugs/clients/dated-link-with-extension`). If both targets end with the same number, as after exactly 24 hourly files, that number is taken for a port, and only files that have it are reported.

**Test.** `SkippedTargetsTest`.
