# A link to the current dated file in another directory lost whole files

**Found by** a model testing the shipper.

**Symptom.** With `cronolog --symlink`, two moves of the link during a site's outage lost the file between them without a message. One move while `ship` was down lost the old file's rest.

**Cause.** Beside the target, only names that extend the target's were listed, and the target's own name has the date.

**Fix.** A file whose name differs from the target's only in the digits of a final date or Unix time belongs to the log too. Two links to such files are refused.

**A failed first version** removed the date from the target's name, and applied the usual rules to the rest. A model testing it found four regressions: `access_log_8080.DATE` and a monthly archive
`access_log.YYYYMM.gz` passed for rotations, `DATE.1` and `DATE.2` sorted in reverse, and a link that appeared after the first start shipped all earlier dates. Those are left out while the log has no cursor.

**What remains.** A date elsewhere in the path, as in `2027/01/09/access.log`, is not a supported name of a rotation.

**Cost.** None.

**Test.** `VanishedFileTest.readsEachDatedFileThatALinkHasNamed`, and one beside it for each regression.

Another model then found three more. A port after the date passed for a time of day, so the digits must now form a valid time. An earlier file that was edited during a stop was new, so its date
decides. A link and its own target could be followed together, as in every release, and are refused. An edit of the previous target just after a move still counts twice, as
[after any rotation](edited-copies-count-twice.md); those files were not read before.

A third model broke two of those fixes. Requiring a month refused names by week, so only four digits after a whole date are now checked: if they are no time of day, they must be equal.
The date alone excluded new files after the end of daylight saving time, so an earlier date now counts as an edit only where a known file has vanished. [Equal targets](second-name-counts-twice.md) and
[a late link](late-dated-link-loses-days.md) have their own entries.

**Still open** (`checks/known-bugs/clients/dated-logs-with-ports`). No further rule for names was tried, as each of the last three broke other names.
`log.20270108.1935` and `log.20270108.2053` are two logs by port, or one by the minute. Both have the same names and order of times, and a stop would end every log by the minute.
