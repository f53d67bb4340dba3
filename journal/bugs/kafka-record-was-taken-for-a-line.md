# A large Kafka record was dropped, and records of many invalid lines stopped the topic

**Found by** a model testing 0.5.0: 0 of 25,000 lines of a 4.9 MB record, and exit code 1 at every start after 600 records with 100 lines of invalid JSON each.

**Cause.** The limits of a batch were applied to records, and the site's are on lines and bytes.

**Fix.** A batch counts lines. A record that fits no batch is cut like a file, and sent as a stream of its own. Sending it whole would only move the limit, to the site's 32 MiB or a proxy's.
One bit of the partition's position says that the record has begun, because a shipper that has seen no 413 would otherwise send it whole after another has sent a part.

**Cost.** Three more requests for such a record. Its parts share one checkpoint, so if a lost disk had reported only some, those count twice, with a warning.

**Test.** `KafkaShipperTest`, `KafkaModelTest`.
