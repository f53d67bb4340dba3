# A failed producer threw `IllegalArgumentException` from try-with-resources

Found by a model testing the clients and connectors.

**Cause.** `close` threw the instance that `add` or `flush` had thrown, and an exception cannot suppress itself.

**Fix.** `close` throws a copy, which is an `ApiException` if the failure is one. It has no cost.

**Test.** `ProducerTest.throwsTheFailureOfItsBodyFromTryWithResources`.
