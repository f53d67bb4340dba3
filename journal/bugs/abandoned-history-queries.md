# History queries queued without a bound

**Found by.** A model testing the HTTP APIs and their limits.

**How it showed.** Queries whose clients had gone stayed queued for minutes, and took every HTTP connection.

**Cause.** The queue of the two reading threads had no bound and no deadline. Peers' copies waited in it too.

**Fix.** At most 256 queries are in progress, and one that has waited 5 s is not run. Both get 503. Peers have threads of their
own.

**Cost.** A burst beyond those limits must be retried.

**Test.** `QueryQueueTest`.
