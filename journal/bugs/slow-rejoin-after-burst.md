# A replica did not catch up within 45 s after a burst

**Found by** the promise check's `fast-links` scenario, at "burst, kill leader", in one of three runs, with a load average near 100 on 32 cores.

**How it showed.** The restarted replica was about 200 entries behind. The leader renewed its connections to it at once, yet the replica
named that leader only 22 s later, and was not ready after 45 s. The other two replicas kept answering.

**Cause.** The burst had grown the snapshot to 214 MB, or 13 chunks of 16 MB. Ratis sends 8 chunks and then waits for a reply, for 24 s,
even if the call has failed. A transfer fails while the follower is down, and again while its restart gate is closed. The same thread
sends the heartbeats. In the logs, the leader's first request arrives 24.3 s after the replica began to listen. The transfer took 11 s more.

**Wrong guesses.** Ratis's retry delay after the renewal, which is 100 ms here, and a starved CPU.

**Fix.** `SnapshotFlowControl` keeps fewer chunks unanswered than Ratis allows, and ends the transfer when its call fails. Chunks have
2 MiB, so that a failed attempt reads little. A higher limit in Ratis would have buffered the whole snapshot.

**Cost.** Two more private fields of Ratis are used. Another version of it fails the start.

**Test.** `SnapshotTransferTest`. The `fast-links` run was not repeated.

## Again, with chunks of 128 KiB

The same fault failed at a load average of 140, after [the chunks had shrunk](slow-snapshot-ends-follower.md). A snapshot of 193 MB took 26 s.

| Cause | Measured with that run's directories, on four busy cores | Fix |
|---|---|---|
| Each chunk has the group's configuration, which the follower writes and syncs even if it is unchanged | 12 to 13 s, and about 4.5 s with chunks of 2 MiB | Only the first and the last chunk have it, and one with a change: 5 to 9 s |
| Ratis records a chunk as pending after it has sent it. An earlier reply fails the transfer, which a faster follower makes more likely | Found in the source. With a pause of 100 ms after 0.4% of the chunks, about 40 transfers in a row failed | A reply waits for the sender's next operation on the call. The first transfer then succeeded |

*Wrong guess:* gRPC's initial window of 8 KiB. With 1 MiB the transfer took as long.

**Test.** `SnapshotFlowControlTest`.

**Seen again** once, in `fast-links` at a load average of 170, on a machine that also ran other clusters. The killed leader had rejoined 24 s before the timeout, and had not caught up by then. The cause was not isolated.
