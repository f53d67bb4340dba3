# An unacknowledged batch of a lost log counted twice without a warning

**Symptom.** A site saves and reports a batch, and loses its disk before `ship` has the acknowledgement. After `sites reset` the batch is sent again.
A Kafka partition never warned of that. A file did not if another file's batch had been acknowledged later.

**Cause.** The warning compared the kept watermark with the last checkpoint of all streams, although their requests are concurrent.

**Can the second count be avoided?** The cluster knows only the kept watermark, and the shipper only those of its acknowledgements.

| Option | Outcome |
|---|---|
| Take the batch as counted if the watermarks leave room for it | Loses it whenever the room was another sender's. Two senders' batches can also have the same size |
| Report each stream's offset with the certificates | Exact, but costs WAN bytes for each file and partition in every tick, and keepalives would end |
| **Send it again, and warn** | Chosen |

**Fix.** The warning compares the kept watermark with the stream's own last checkpoint. A file also needs a batch that was sent. A partition does not know what
another process sent, so it warns if Kafka has any later record, which includes cases in which nothing counts twice.

**Still open.** The second count. Mirrors avoid it, as does `sites reset --discard`.

**Test.** `SitePositionTest.knownBug*`, `KafkaCheckpointsTest.knownBug*`.
