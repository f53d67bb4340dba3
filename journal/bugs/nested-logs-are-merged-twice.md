# A log that was nested in a receiver's directory could go to two sites

**Found by** a model testing the operator's tools.

**Symptom.** Each command succeeded, and the rankings were then blocked with `merge_conflict` without a time bound.

| History | Cause |
|---|---|
| A receiver is reset, its merge is repeated, and its old directory is then merged too | The request named only the directory's own log |
| The same in the other order | The registered receiver had the same id, or was given up |
| Two nested merges are repeated after the last receiver has gained a label | The check asked whether any ranking counts the log there, and the regional one still had it at the first receiver |

**Fix.** The request names the nested logs. The leader refuses it if, in any ranking that it would move, a third site's certificate counts one of the directory's logs.

A first version had one list of nested logs for all rankings. A model testing it had a valid merge refused for a ranking that lacked the log (`nested-log-is-absent-from-ranking`).

**Cost.** The events of a reset receiver's old directory cannot be merged once a log in it counts elsewhere, because merged counts cannot be separated. Merge that directory first.

**Tests.** The scenarios `nested-log-is-merged-again`, `nested-log-has-moved` and `nested-log-in-unmoved-ranking`.

The same test found three more:

| History | Cause | Fix | Scenario |
|---|---|---|---|
| An idle receiver's backup from before its merge is merged, and blocks every ranking | Only the log's own watermark was compared | The directory must have each log that its site has reported | `backup-lacks-a-merge` |
| A refusal advises resetting a receiver that is itself merged, which strands its directory | One advice for both cases | It names the outer directory | `nested-merge-is-repeated` |
| Release 0.3 has merged and then rebuilt, so no watermark covers the log, and its loss is `live` | Only a log with a site was registered | The cluster adds the site `log-LOG_ID` | `reported-log-without-a-site` |
