# A local cluster could not be reopened after `default` was deleted

**Found by** a model testing the operator's tools.

**Symptom.** After `rankings delete default`, `edgetopk cluster` on the same directory started its nodes, waited for 180 s, stopped them and failed.

**Cause.** It waited for `/v1/topk` to list every site, and that path is 404 without `default`.

**Fix.** On 404 it waits for the coordinators' `/readyz`, and as before for the sites'.

**Cost.** Such a cluster is reported as ready without a check that its rankings are fresh.

**Test.** `ClusterCommandIT.reopensWithoutTheRankingDefault`.
