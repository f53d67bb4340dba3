# Only one of two directories of a site is ever counted (open)

**Found by** a model that listed the known ways to lose data.

**How it shows.** A site is cut off, and a copy of its directory is started elsewhere and confirmed. Both processes acknowledge. The site is
`forked`, and no command can add the first one's events.

**Cause.** The leader cannot tell that takeover from a restart, and a [lease](../second-processes.md) would stop ingest in every outage. `merge` adds whole
directories, which would count the common prefix and each retried batch twice. [Mirrors](../../docs/mirrors.md) prevent the fork.

## The attempt, which is undone

Commit aefd750f has it whole, with `ForkMergeTest` and `ForkIT`: about 1,500 lines of product code.

`merge` recognized a copy of the receiver's own log, and replayed its batches after the fork at new positions. The two lists of incarnations give the
fork point, so the coordinator took no part. The receiver recorded each batch's original incarnation and positions with its events, which made repeats,
crashes and a third copy harmless. Every site kept up to 1 GiB of segments beyond their snapshot, until two confirmations by the leader.

| Counterexample during the design | Rule |
|---|---|
| The reply to a shipper's batch is lost. The copy answers the retry with `sequence_gap`, and the shipper sends those lines under a new id. No sequence or fingerprint links the two | A site logs each gap refusal. A producer's last batch is refused if the receiver has answered it so |
| The same in the other direction | The directory's new producers are refused from that gap refusal on |
| A shipper cancels a sequence at one process, and sends its lines as the next one. So two bodies under one sequence do not prove two batches | That batch and the producer's later ones are refused |
| A spill changes the key ids, so no earlier frame can be read, and expiring windows spill even without traffic | Expired keys start no spill while a site has no session |

Two models tested it on real processes, one after the other. Neither found a double count, with producers, source offsets, a real shipper and kills. Both broke it:

| Find | Outcome |
|---|---|
| The command's own recovery deleted a segment that a stop had left, and then refused 6 million events | Fixed |
| It exited with 0 without a regional ranking (two ways), a ranking that the receiver had not adopted, or the events of a raised grace | Fixed |
| A silent partition keeps the session for 8 s or more. Expired keys spill meanwhile, and all events are refused | Not fixable in this design: a fork can precede a confirmed spill by a tick |
| Under a disk quota, a healthy site gave a second of 503 after each confirmation | Fixable |
| Under a quota, a site that was cut off and never forked filled 200 MiB with expired keys in 163 s, where it had needed 92 MiB. It stayed at 503 after the link returned, and could not start | Not fixed |

**Why it is undone.** The last find harms sites that never fork, in an ordinary outage. Its fix is to spill as before, after which a site with a window over changing keys can hardly ever be merged, nor one that fills its
tables. That was too little for the code and the disk that every site would carry.

**Designs that were dropped.** Subtracting the state at the fork needs that state, and cannot remove retries. Keeping the key table across a spill would keep a deleted ranking's keys.
A journal of whole batches does not depend on key ids, and is the design left to try. It would double every site's writes, because events are at risk before an outage is detected.

**Test.** `checks/known-bugs/operator/cut-off-process-acknowledges-after-takeover`, expected to fail.
