# Four ways lost a dated link's files without a message

**Found by** a model testing the shipper, after [the fix for `access-DATE.log`](dated-target-with-extension.md). 0.3.0 loses the same lines, and warns in the first case only.

| Symptom | Cause | Fix |
|---|---|---|
| The file between two moves was lost with names such as `2027-01-07.log`, `access20270107.log` or `access.270107.log` | A date needed a separator before it, and a year of four digits | A wider pattern, used only to report files |
| The same, after a run without `--follow` on the previous target | That run lists its file as a rotation, and the check skipped those | The check applies to any previous target |
| The same, if the previous target was compressed while `ship` waited for its site | The deleted file had no name | The follower remembers the link's last target, and warns. A stop would lose the rest of the open file |
| A previous target that was empty at the stop was lost, if the new one was empty at the start | Without content, only the birth time identifies a file, and no listed file showed that there are birth times | The files that are named like the target can show that too |

**Cost.** More forms of names need an operator after two moves.

**Still open**, and not tried. The cases are in `checks/known-bugs/clients`.

- Dates that do not start with the year, such as `access-07-01-2027.log`, have no order by name, and the file between is lost without a message (`day-first-targets-lose-files`).
- A run that rejects every line saves no position, so the stop at such a file repeats until the file is moved away (`skipped-target-without-records`).
- By reading only: a file between of which a run has shipped a part is not reported. An empty previous target still needs a file system with birth times.

**Test.** `SkippedTargetsTest`.
