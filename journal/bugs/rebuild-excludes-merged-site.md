# After a rebuild, a complete final answer lists a merged site as missing (open)

**Found by** a model testing the operator's tools.

**Symptom.** The period that is open at the rebuild has the scope `reachable`, although no event is missing.

| History | In `excluded_sites` | Cause |
|---|---|---|
| A site is retired in a rebuild, and its directory is then merged | Its id | The rebuilt cluster never learned its log's id, so the events count as those of `log-LOG_ID` |
| Release 0.3 has merged a site, a calendar ranking is created, and this release rebuilds | `log-LOG_ID` | The merge is dated at the rebuild, as it is [at the upgrade](upgrade-excludes-merged-site.md) |

**Why it is open.** The coordinator knows neither whose directory it got nor when release 0.3 merged it, and flagging is the safe side. No fix was tried.

**Tests.** `merge-after-rebuild-excludes-its-site` and `upgrade-rebuild-excludes-merged-log` in `checks/known-bugs/operator`, expected to fail.
