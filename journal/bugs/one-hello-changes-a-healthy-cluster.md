# One site's hello changed a healthy cluster

**Found by** a model testing 0.5.0.

| Symptom | Cause | Fix |
|---|---|---|
| A site that returned from a rehearsed rebuild deleted a ranking and its history, or revoked the other sites for 700 days | Every hello's newer catalog and entries were adopted | Only a [recovery](../hellos-and-recoveries.md) adopts them |
| Its copy became the final answer of a period, with 5 of 2,005 events | An offer was trusted by its cluster id | An offer has the site's era, and one of a later era is ignored |
| `sites revoke --discard` bound a connected site to its revoked log again | The leader proposed the revoked link's hello once more before it closed the link | `Open` has the certificate's issue time, and a revoked one has no effect |

**Cost.** Fields in `Hello`, `Resume`, `Offer` and `Open`. A site that has dropped counts in the other cluster needs a reset.

**Tests.** `OtherHistoryTest`, `PeriodCloserTest.copyFromAnotherClusterWithTheSameIdDoesNotDecideAPeriod`.
