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
