# Ordinary Kafka settings stopped `ship`, and commits could exceed a broker's limit

**Found by** a model testing 0.5.0; the size of commits by reading.

| Symptom | Cause | Fix |
|---|---|---|
| An OAuth login failed with a missing class | The default validator refers to jose4j | The default is `ClientJwtValidator`, which it would delegate to |
| `request.timeout.ms=30000` or `heartbeat.interval.ms=10000` was refused | Each conflicted with a default that the user's file does not show | Timeouts are options of each call. The session lasts at least three heartbeats |
| `fetch.max.wait.ms=5000` logged "Kafka does not answer" | The request for offsets waited behind the fetch | It uses the admin client's connection |
| A stack trace for snappy with a `noexec` temporary directory | `UnsatisfiedLinkError` was not caught | It is explained, as for files. No test has that mount |
| From about 750 busy partitions no commit succeeded | One request had over 1 MiB | Requests have at most 512 KiB, and checkpoints are differences in base 36 |
| No warning for acknowledgements whose commits had failed, and needless ones for idle partitions | Only the last checkpoint was compared with the kept watermark | A checkpoint says whether unknown ones precede it, and the commit says up to which watermark the partition was idle. A revocation commits first |

**Cost.** A heartbeat interval above 2 s lengthens the default session.

**Test.** `KafkaConnectionTest`, `KafkaCheckpointsTest`, `KafkaShipperTest.commitsTheCheckpointsOfThousandsOfBusyPartitions`, and the properties in `ShipKafkaIT`.
