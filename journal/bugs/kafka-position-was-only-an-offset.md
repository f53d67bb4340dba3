# Kafka records were skipped or counted twice, because a position was only an offset

**Found by** a model testing 0.5.0, with real brokers.

| Trigger | Symptom | Cause |
|---|---|---|
| A broker loses a partition's end while `ship` is down | 4,000 of 5,000 new records were skipped, silently | A seek without a leader epoch turns off the check for truncation |
| The same while `ship` runs | 50,000 were skipped | `LogTruncationException` was handled as an offset beyond the end |
| A topic is created again during a request | The new topic counted only from the old one's floor | Kafka takes a commit by the topic's name |
| Brokers are upgraded from 2.7 to 2.8 | The whole topic counted twice | The missing id, zero, was hashed like any other |
| A topic is created again between two checks of its id (by reading) | Its records go to the old stream, and count again | The check ran every 2 s, and passed if it failed |

**Fix.** The stream's offset holds the epoch and the offset; [the design](../kafka.md#positions-with-leader-epochs) has the options. A commit names its topic's id. The first
topic with an id continues the streams without one. Each round checks the id before it sends, and sends nothing if it cannot.

**Cost.** A request for the topic's metadata in each round. A shipper of 0.5 cannot continue a partition that a newer one has shipped: it skips the records, which the newer one counts later.

**Still open.** Without topic ids, a topic that is created again is noticed only by an earlier epoch or a shorter partition, and only once. After two unclean elections, the second of
which brings back records that the first had removed, the broker names only the last divergence.

**Test.** `KafkaModelTest`, `KafkaPositionTest`, `KafkaShipperTest`, `ShipKafkaIT.countsTheRecordsThatReuseTheOffsetsOfATruncation`.
