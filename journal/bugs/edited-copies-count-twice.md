# An edited or diverged copy of a generation counted twice

**Found by** a model testing the shipper with random deployments, and a model that wrote the expected failure for that history.

| History | Cause | Fix |
|---|---|---|
| A script rewrites `access.log.1` with `sed -i`, as to mask client addresses | The file had a rotated name and unknown content, so it was new | Without a rotation no generation is new. If a rotated file has vanished or has a backup's name, the file is left out with a notice. If that file had unshipped lines, `ship` stops |
| A log is copied and continues in both directories, and one branch returns beside the other | Only a prefix was a copy | A new file whose first KiB equals another generation's, and has two different records with times, stops `ship` |

The file must also fit the vanished one's position among the names. A model that read the first version saw that `renamecopy` could otherwise lose a new generation. Another showed that after a rename by hand, so a backup's name must begin with the file's.

**What remains.** If the rotation and the edit both happen between two polls, as in `postrotate` or while `ship` is down, or the common part is under 1 KiB, the file counts again. The first leaves
the same directory as two rotations of which the older file was deleted. There the file is new, and leaving it out would lose it. Only a comparison of parsed records could tell, and an edit
can change any field. Equal line counts were rejected as evidence, because a coincidence in an outage would lose a generation. An edit that truncates the file in place, and that `ship` sees while the file is empty, counts again too.

**Cost.** A file of another log that is put under a rotated name, while a rotated file is deleted and the log is not rotated, needs a run without `--follow`.

**Tests.** `EditedCopyTest`. `checks/known-bugs/clients/edited-rotation-counts-twice` is expected to fail.

A model testing that fix found that a backup named `access.log.orig` no longer showed the edit of `access.log.1`. The usual extensions of backups now show it too. Under any other name the original
looks like a rotation that was renamed by hand, whose successor must be shipped, so the edit counts twice (`edited-rotation-beside-original`).
