# Rankings that were created at once omitted later events

**Found by** a model testing the cluster's core.

**Symptom.** 63 daily rankings were created at once, with healthy sites at 256 kbit/s. 24 of them omitted events that were acknowledged after every reply, and were `degraded`. With 32, none did.
Of 40 rankings over all time that were created at once beside 20 daily ones, 26 omitted such events as `live`.

**Cause.** Each change sends the whole catalog to every site. Those updates filled the links for 14 s. With over 127 frames queued, the leader expanded the 7 bits of a site's acknowledgement
wrongly, and rejected its datagrams like forged ones. The sites seemed unreachable, so the creations returned without them.

**Fix.** A replica runs four creations or changes at a time, each until the reachable sites have adopted it, and queues the others (`RankingChangeQueue`). A queued command whose client has left is dropped, like any other.
The case then counted every event in three runs at 256 kbit/s, and in one at 64.
Deletions and other replicas' commands can still queue that many frames, so a link that has them also tries the expansion from the previous acknowledgement. No format changes.

**A regression,** found by a model testing the fix: a creation first kept its slot until its reply, which includes the 5 s wait for an unreachable site. With one site down, 8 of 32 parallel
commands reached their timeout of 30 s. That wait loads no link, so it now holds no slot.

**Rejected.** Merging the updates of a session at the leader. The site's test for a timely update assumes that it is sent at the commit, and the planners that each session has every ranking.

**Cost.** Those 63 creations take 19 s, and took 6 s. On slow links a client's timeout can end a command that is still queued.

**Tests.** `AdminApiTest.concurrentCreationsAwaitTheAdoptionOfEarlierOnes`, `creationsThatAwaitOnlyAnUnreachableSiteDoNotDelayOthers`, `RankingChangeQueueTest`, `LinkEndTest.reportsArriveWhileMoreFramesAreQueuedForTheSiteThanAnAcknowledgementCanCount`.

At 64 kbit/s, 63 creations took 59 s, so a queued command can exceed its timeout of 30 s.
