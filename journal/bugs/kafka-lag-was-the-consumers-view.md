# Periods closed as complete while Kafka records waited

**Found by** a model testing 0.5.0: final answers with 100 of 1,100 records and no flag, behind an open transaction and in an added partition. `--dry-run` showed no key after 4 MB of aborted records.
By reading, one partition without a leader stopped the reports of all.

**Cause.** The consumer's view was taken for the topic. Its end offset is the last stable one, and fails unless all partitions answer. Its metadata is five minutes old. An empty poll can have advanced.

**Fix.** The admin client asks for each high watermark separately. Each partition that nobody has opened is reported with an unknown lag, before any other is called complete. The consumer refreshes
its metadata every 2 s. The sample ends when no partition lags. The stream and the commit now also pass transaction markers, whose deletion gave a false warning, and a sender's name has its cluster's id.

**What the model found in the first fix.** A partition that was truncated and had regrown to exactly the shipped offset was reported as complete before the consumer had checked its epoch.
An end is now requested only for a checked position.

With two real brokers, one of them stopped, paused or killed, only its partition lagged, and a record of the other took at most 0.7 s. `--dry-run` then waits 15 s for that partition.

**A regression of the first fix.** A model counted 1,000 to 4,300 TCP segments a second from an idle `ship` while one partition had no leader: the admin client repeats that lookup without a backoff.
Only partitions that had a leader in the last description are asked now, for at most 5 s.

**Cost.** A long transaction delays the closing of periods. A marker without a following record costs an empty request to the site.

**Test.** `KafkaModelTest`, `KafkaShipperTest.partitionWithoutALeaderLagsAlone`, `ShipKafkaIT.lagsBehindAnOpenTransactionReadsAnAddedPartitionAndFlagsDeletedRecords`.
