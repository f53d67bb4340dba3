# `rankings create` failed with 504 after its command was committed

**Found by** four runs of the fault tests at load averages of 180 to 260.

**Symptom.** `outcome_unknown: the check with the other replicas did not complete within 1000 ms`, although the ranking existed.

**Cause.** The request commits a barrier before and after it waits for the sites. Each had the timeout of a read, and one attempt.

**Fix.** Each is repeated for up to 5 s.

**Cost.** Without a majority the request fails up to 5 s later.

**Test.** `AdminApiTest.barrierAfterACommittedCommandIsRepeatedAfterATimeout`.
