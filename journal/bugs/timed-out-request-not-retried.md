# A request that timed out was never retried

Found by a model testing the clients: one silent connection failed a `Producer` and `ship -` after 100 of 1,000 events.

**Cause.** The retry timeout started before the first attempt, and its default equals that of the request timeout.

**Fix.** It starts when the first round of attempts has failed.

**Cost.** A call to a silent server fails later by the duration of that round.

**Test.** `EndpointsTest.retriesAfterAnAttemptThatOutlastsTheRetryTimeout`.
