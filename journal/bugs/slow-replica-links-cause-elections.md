# A burst on slow links between replicas caused endless elections

**Found by** a model testing the replicas on slow links, who saw 19 elections in 130 s.

**How it showed.** Three replicas in a network namespace, with 1 Mbit/s and a queue of 100 packets to each Raft port, and the default election timeout. Two sites got 6 MB of new keys in a
ranking with k = 1000, of which 16 to 18 MB cross each link. It is no regression: 0.3.0 passed term 20 in 130 s, and this release reached term 24. Neither became `live`.

**Causes.**

1. Ratis waits until the stream of entries is ready, on the thread that sends that follower's heartbeats. Any entry behind a large one, such as a read's barrier, thus silenced the leader for seconds.
2. After 3 s without a reply Ratis forgets an append. Its next heartbeat then finds the follower's log short, and it sends the entries again.
3. After 5 s without a commit the leader proposed the same batch again, behind the first.
4. A window of 1 MiB fills the link's queue, which delays the heartbeats by a second or drops them.

**Fix.** `AppendBuffer` queues up to 4 MiB behind an entry. An append times out after 30 s. A batch has no timeout while its leader leads. The window starts at 8 KiB, and gRPC enlarges it.

| Changes | Elections after the first, in each run | `live` |
|---|---|---|
| None | 23 | not in 130 s |
| None, and an election timeout of 3 s | 6 | not in 130 s |
| 3 and 4 | 37; 4 with an election timeout of 3 s | not in 130 s |
| 1 to 3 | 4, 6, 3 | after 133, 140 and 124 s |
| All | 0, 0, 3 | not in 130 s; after 155 and 147 s |

The bytes alone take 130 to 150 s. The host's load average was above 100 in the runs of the last two rows.

**Wrong guesses.** `ProgressWatchdog` and the leader's step-down after 10 s: neither fired. The link's queue alone: a longer election timeout and the smaller window did not end it.

**Cost.** Up to 4 MiB and one append in the leader's memory for each follower that reads nothing. A new connection needs some round trips to reach its full rate; that was not measured at full scale.
Reads still get 503 during such a burst. The fix also [kept a dead connection from being renewed](dead-append-connection-ends-follower.md).

**Test.** `PartialLinkFaultTest.followerWhoseEntriesAreSlowGetsHeartbeatsAndNoSecondCopy` covers causes 1 and 2. The others have only the measurement above.

## Still open: a leader of 0.3

A model testing the upgrade saw an election at each burst of 2 MB on links of 4 Mbit/s, with a leader of 0.3 and upgraded followers, and none with all replicas on 0.3. It suspected the followers' smaller window.
`history/old-leader-on-slow-links-is-deposed` had an election in 3 of 5 such runs with varied bursts, but also in 4 of 4 with all on 0.3. One run with all upgraded had none. So the window is not shown to be the cause, and no fix was tried:
causes 1 to 3 are in the leader.
