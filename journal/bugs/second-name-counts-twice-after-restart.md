# Two paths to one log still count twice after a restart (open)

**Found by** a model testing the [stop at a second name](second-name-counts-twice.md).

| Case in `checks/known-bugs/clients` | Symptom | Cause, from the source |
|---|---|---|
| `directory-alias-counts-twice` | One followed directory is replaced by a link to another. The next start counts that log again; 0.3.0 did not | `LinkTransition` finishes the previous path, which now leads to the other log, and has no check for an alias |
| `rotated-alias-counts-twice` | After the stop at a hard link, a restart and a rotation count the file again | Only live files are compared, and the stop is not saved |

A service manager that restarts `ship` makes both happen unattended. No fix was tried, because no time remained to test one. Both cases are expected to fail.
