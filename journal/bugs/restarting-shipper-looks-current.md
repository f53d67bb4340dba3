# A shipper that failed at each start reported no lag

Found by a model testing the clients and connectors: `lagging_senders` was 0 while nothing was sent for 40 s.

**Cause.** A poll that only resolved the files counted as having shipped them. A run that retires a server also took a resolution that had to restart for the log's end.

**Fix.** Both wait for a poll that has read each file. It has no cost.

**Test.** `SavedPositionTest.reportsNoProgressBeforeItsFirstBatchIsAcknowledged`. The retiring run's race was found by reading, and has no test of its own.
