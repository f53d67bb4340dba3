# Three forks had no flag

**Found by** a model testing 0.5.0. In each, a replaced process had acknowledged events that no answer counted, and the answer was `live`.

| Trigger | Cause | Fix |
|---|---|---|
| A rebuild before the reset | No site saved the flag | It is in the site's entry |
| The successor was merged with more events than the fork | Only the watermarks were compared | The coordinator keeps where each start of the merged directory ended |
| The old process returned while its successor was down | It found its log diverged, and only a refused process sent a `ForkCheck` | A diverged one does too |

**Limit.** After a rebuild, or for a merge of an earlier release, only the watermarks are compared.

**Tests.** The scenarios `fork-survives-rebuild`, `fork-of-merged-successor` and `fork-while-successor-is-down`.
