# Only one of two directories of a site was ever counted

**Found by** a model that listed the known ways to lose data.

**How it showed.** A site was cut off, and a copy of its directory was started elsewhere and confirmed. Both processes acknowledged. The site was
`forked`, and no command could add the first one's events.

**Cause.** The leader cannot tell that takeover from a restart, and a [lease](../second-processes.md) would stop ingest in every outage. `merge` adds whole
directories, which would count the common prefix and each retried batch twice.

**Fix.** `merge` recognizes a copy of the receiver's own log, and replays its batches after the fork at new positions. The two lists of incarnations give the
fork point, so the coordinator takes no part. The receiver records each batch's original incarnation and positions with its events, which makes repeats,
crashes, a third copy and a merge in the wrong direction harmless. Segments that may have uncertified events outlast their snapshot.

**What the first design missed.**

| Counterexample | Rule |
|---|---|
| The reply to a shipper's batch is lost. The copy answers the retry with `sequence_gap`, and the shipper sends those lines under a new id. No sequence or fingerprint links the two | A site logs each gap refusal. A producer's last batch is refused if the receiver has answered it so |
| The same in the other direction | The directory's new producers are refused from that gap refusal on |
| A shipper cancels a sequence at one process, and sends its lines as the next one. So two bodies under one sequence do not prove two batches | That batch and the producer's later ones are refused |
| The replaced process runs on without traffic, its windows empty, and the spill of their keys changes the key ids | Expired keys start no spill while a site without mirrors does not report |

A model testing it found two more. The command's own recovery deleted a replaced segment that a stop had left before its rename, and then refused everything. A receiver that had lost a ranking's
labels left that ranking out without a message. Both are fixed. A restart of the replaced process in that same second still deletes the segment.

That model also showed that a silent partition keeps the session for 8 s or more, in which expired keys still start a spill, and the merge is refused. A confirmation before each such spill would narrow
that, and not close it: the fork can be up to a tick before the partition, and so before a confirmed spill.

A second such model found three silent omissions, each a rule that the merge of a retired site had and this one lacked. A batch is now refused if it has a ranking that the receiver does not count,
unless a newer catalog has deleted that. A period that the directory had closed by a shorter grace is marked. The merge also records its time, for later adoptions and for unconfirmed times; those two have no test.

**Designs that I dropped.** Subtracting the state at the fork needs that state, and cannot remove retries. A journal of whole batches would double every
site's writes, because events are at risk before an outage is detected. Keeping the key table across a spill would keep a deleted ranking's keys.

**What remains.** The command refuses, and the events stay in the directory, in the cases of [the manual](../../docs/operations.md#a-site-is-forked). The known-bug case
`spilled-fork-cannot-be-merged` shows one. A period that the receiver has closed does not get the events. Events that a sender repeats without identity or under
another one count twice, as they do at one site. So does a shipper's resent batch if the gap refusal came from release 0.3 or from a third copy.

**Cost.** A site keeps replaced segments for 10 to 20 s, and up to 1 GiB of them in an outage, with a confirmation every 10 s meanwhile. Under a quota that the file system
does not show, they can cause one second of 503 before they are deleted. Each distinct gap refusal costs a sync. In an outage, expired keys stay until the tables are full.

**Tests.** `ForkMergeTest` and `ForkIT`.
