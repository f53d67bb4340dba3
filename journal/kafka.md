# Shipping a Kafka topic

## Problem

Many content networks have their access logs in Kafka. A console consumer piped into `ship -` counts records twice, or loses them, at every
restart and rebalance, because the pipe has no position.

## Who holds the position

| Option | Outcome |
|---|---|
| The group's committed offsets | The commit and the site's sync are two steps, so a crash between them repeats or loses a batch |
| The site's source offsets, one for each record | Needs JSON records that carry partition and offset, and assumes offsets without gaps. Transactions and compaction leave gaps |
| **A stream of the site for each partition, whose ranges are Kafka's offsets** | Chosen. The site needs no change, and refuses a paused shipper's late batch as it does any other wrong range |

The group then only divides the work, so its session timeout can be 6 s instead of 45 s. Its name contains the site's id: two sites in one
group would each count a partition from its start when it moves.

A site that loses its disk has every stream at 0, while the cluster keeps what it had reported. The file shipper resumes from checkpoints in its state
directory, but a partition can have been shipped by any process. The checkpoints therefore travel as the metadata of the group's commits. That text is limited to
4 KiB, so it has the last 60. Beyond them the shipper prefers a gap, with a warning, to a second count.

## Cost

The target was 200,000 records/s on 0.15 core. Kafka 4.4.0 on loopback, 12 partitions, lz4, access log lines of 192 bytes. The broker, the producer,
three coordinators and the site shared three cores of a busy machine with the shipper. One run each, measured over 20 s.

| Site | After | Cores | Consumer | HTTP | Garbage collection | Compiler |
|---|---|---|---|---|---|---|
| HTTPS, first version | 28 s | 0.29 | 0.10 | 0.15 | 0.02 | 0.11 |
| HTTPS | 70 s | 0.163 | 0.078 | 0.057 | 0.015 | 0.011 |
| HTTP | 70 s | 0.174 | 0.082 | 0.035 | 0.014 | 0.033 |

The parts of the first row are from a second run, with a profiler. So the target is missed by a tenth, and met only without the compiler's share, which was
still falling. Every run counted exactly the produced records. The process has 260 to 280 MB resident.

The first profile had elliptic-curve arithmetic near its top: the JDK keeps five idle connections, so with eight concurrent requests some repeated their TLS
handshake in every round. `http.maxConnections` is now 16. Most of the rest is Kafka's client, which allocates a buffer and an object for each compressed
record. Avoiding that means parsing its batches here, which is not worth the risk.

A backlog in 200 partitions first took 565 MB, and failed with a heap of 96 MB. Kafka delivers a backlog partition by partition, and each kept the buffer of its
largest batch until its next one. Every round now trims all buffers.

## Rules in release 0.5

A partition is a stream whose offsets are Kafka's, named by the ids of the cluster and the topic. Every 200 ms, or at 4 MiB, each partition's
records go as one range, eight requests at a time. A partition is paused from its assignment, and after any refusal, until the site has stated
its offset. So the group's assignment and committed offsets decide no count, except after a lost log: the commit's metadata has the last 60 checkpoints.
Acknowledgements that no commit has recorded are sent again then, and count twice if the lost log had reported them.

## Positions with leader epochs

A broker that loses a partition's end gives its offsets to new records, under a later leader epoch. To count those, the position needs the epoch, saved atomically with the batch, and must still only advance.

| Option | Outcome |
|---|---|
| The epoch in the group's commit | It is older than the site's offset after a crash, and gone after a reset of the offsets. The stream also could not go back, so reused offsets could only be flagged |
| A stream for each epoch, and one that names the current epoch | No limit on either number, but two writes at each election, and a shipper of 0.5 in the same group would continue the old stream and count twice |
| A shift that is added to the offsets, and grows at each truncation | The epoch is still needed to notice the truncation |
| **Epoch and offset in the stream's 18 digits, epoch first** | Chosen. Old streams are the lowest range, so they need no migration, and an old shipper sees an offset that it cannot reach. A partition beyond 48,998 epochs or 10^13 offsets continues with offsets alone |

Only the last was built. Brokers before 2.8 could have been refused, since they have no topic ids. They work today, so the site instead records which id continues their streams.

A gap needs a flag that outlasts restarts, and a way to end it. There is no state directory for `ship ignore`, so the flag is in the commit, and Kafka's own reset of the offsets removes it.
The same reset decides a held partition. To tell that decision from the reset that may have caused the hold, `ship` first overwrites the offsets with a marker.

The model needed a seam between the shipper and Kafka's clients, so it could not run on 0.5.0, where the reproductions with real brokers showed the bugs instead.
Of nine faults that I then put into the new code, the model and the other tests first missed three: no floor at the site, no successor of the streams without an id, and a commit for another topic. Each now has a test.
Three runs of 150 s with a real broker counted exactly, one for each of the eager, the cooperative and the `consumer` protocol. Each upgraded a running shipper of 0.5.0, and then drew from kills, pauses, truncations,
added partitions, records of 6 MB, and restarts and discarded disks of the site.
