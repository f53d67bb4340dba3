# A restore guessed which commands had followed the backup

**Found by** a model testing 0.5.0. [The design](../hellos-and-recoveries.md) has what failed on the way.

| Symptom | Cause | Fix |
|---|---|---|
| The complete answer waited for ever for a site that was retired after the backup | Only a site that was not awaited was retired again | Any site that has not connected since is |
| A site that had returned was left out of a final answer, or went back to the backup's watermark | No entry ended a retirement | A newer entry does, and the site is awaited |
| A reset and merged site became active without a log; a reset was forgotten; `lost_before` moved to the restore | Resets were inferred from generations, which a new era raises | The entry has the log and the binding |
| A second restore of one backup reused the era | The sites' saved era was taken for this cluster's own | Each site's first hello after the rollback can raise it, and answers wait for a majority again |
| A site that was newer than the backup, or restored with it, lowered its watermark in its generation | Neither was known to have reported more | Both start a generation |
| A rebuild dropped a revoked site without a flag | The entry of an omitted site counted only if it had ended | A revoked one stays listed and periods wait for it. Any other with an entry is listed as retired |
| A replica that had kept running hid the restore of the other two | It compared the hellos from when its links were opened | A site that is ahead of a `Resume` sends a new hello, and the comparison stays open until its first report |
| A backup from before an upgrade was served as current | The import had no told versions, and refused the barrier that reported the rollback | It keeps both, and waits up to 10 s for upgraded sites |
| A token that was revoked after the backup worked again | No site saved that | The catalog has 8 bytes for each revoked token. No site saves a live one, which it could then create |
| A purged query's answer returned with the backup | Results are in the snapshot | A rollback drops them |

**Wrong guesses** about the upgrade: that the barrier would do, although a directory of 0.4 has no volatile record; and that a version from the imported answers bounds the told ones, although
the import publishes at the present time. The case then still failed when the only notice had gone to the site that was down.

**Tests.** `RollbackTest`, the scenarios `revocation-survives-rebuild` and `rebuild-omits-reset-site`, `ImportingStateMachineTest`, `OldCoordinatorStateTest`, and the simulator's `RepeatedRecoveries`.

**Still open.** In a later run, the replica that had kept running served one old answer before the restore was detected. By reading, it serves reads from its election on, and the answers are withheld only from a
restored replica's first barrier on. `recovery/running-replica-serves-before-restore-is-detected` shows it when a read falls between the two.
