# Two reads did not come from the confirmed state

**Found by** a model testing 0.5.0.

| Symptom | Cause | Fix |
|---|---|---|
| After a restore, `/current?rates=true` served the backup's version as `live`, while `/current` gave 503 | `PublishedRanking` replaced that view only for a new answer, and so kept it when the answer was discarded | The view is absent whenever the current answer is |
| A query that a follower had returned as complete was incomplete on the leader 11 ms later | `QueryApi` confirmed the leader's applied index, and then read the replica's latest state | `AppliedState` has a `QueryView`, from which queries and the retention are read |

Streams, `/metrics/rankings` and the history's samples read the same `PublishedRanking`, and cache no answer of their own.
The revisions are read after a barrier, which follows every entry that any replica has applied.

**Cost.** While a query runs, each entry computes its progress, which reads every site once.

**Tests.** `PublishedRankingTest`, `QueryLifecycleTest.viewOfAnEntryIsUnaffectedByLaterEntries`.
