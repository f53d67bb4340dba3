# Two packaged alerts fired on a healthy cluster

**Found by** a model testing the metrics with a real Prometheus.

**Symptom.** `EdgetopkNoAnswer` fired for good once the ranking `default` was deleted. `EdgetopkFrequentElections` fired when a replica was added.

**Cause.** The first read a gauge that describes only `default`. The second took the growth of each replica's term, and a new replica's jumps
from 0 to the cluster's.

**Fix.** The first is silent while any ranking has a status. The second takes the growth of the highest term among the replicas.

**Cost.** None.

**Test.** The case "a cluster without the ranking default is healthy" in `alerts-test.yml`.
