# A Kafka partition counted twice after a reset of the site and of the group's offsets

**Found by** a model, with a real broker: 100 records, a lost disk, `sites reset`, a running shipper with no new record, and then a reset
of the group's offsets. The records counted 200 times, without a warning.

**Cause.** A new log learned a partition's offset only with its first batch. Until then the offset up to which the cluster keeps the lost log's
records was only in the group's metadata, which an operator's reset, an expiry or another `group.id` removes.

**Fix.** The shipper gives a new log that offset as soon as it opens the partition. If neither the log nor the group has one, and the cluster
keeps a lost log, it warns: it cannot know whether that log had the topic.

**Still open.** A batch that the lost log had reported, and whose acknowledgement the shipper never got, is sent again,
[with a warning](unacknowledged-batch-of-a-lost-log.md).

**Test.** `ShipKafkaIT.idlePartitionsOfAResetSiteDoNotDependOnTheGroupsOffsets`.
