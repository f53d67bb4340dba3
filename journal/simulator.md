# Fault simulator

## Problem
The dangerous states of the protocol need two or three faults within a few hundred milliseconds. Tests on real processes
reach a few dozen interleavings a minute, and cannot repeat one.

## Decisions
**Raft is abstract.** Ratis has threads and timers of its own and cannot run on a simulated clock. Writing a second Raft
would test that Raft. The model keeps only what Raft promises and draws the rest at random. The price: the restart gate
and the Ratis settings are covered only by the tests on real processes.

**A ledger of its own, not the load test's history checker.** That checker assumes that a position of a log is written
once. After a rollback of an unmirrored disk to a point that the coordinator has not passed, the site rightly reuses
positions. Options:

| option | verdict |
|---|---|
| Roll back only to before the published watermark | Simple, but omits the race between an old report and the new process, which is the interesting case |
| Accept an answer if any combination of histories explains it | Exponential, and weakens P2 |
| Keep a tree of batches, and let the producer avoid every watermark that any branch has used | Chosen: a watermark then names its events. The brute-force oracle is still the load test's |

**Checks after every log entry, not only on reads.** A barrier can follow any entry, so every state is readable.

**A subset of the fault kinds in each run**, because with all of them enabled the cluster is rarely up long enough to
make a plan.

**One model of a disk.** The simulator first had its own. It was replaced by the storage tests' `MemoryDisk`, which tears
at 16 bytes instead of 512; that class is in the site's main sources because a test jar cannot be resolved in builds that
skip tests.

## What it found
| symptom | share of seeds | cause |
|---|---|---|
| A published watermark that no cut ever had; wrong counts; missing stale flags | about 2% | A replica that was elected again opened a new session on a link that still carried reports of the old one, and decoded them against the wrong base. The site now confirms each session before its reports count |
| A site stayed stale after `sites reset` | about 3% | A refused site sent nothing, so it did not notice that its link had been dropped silently. It now keeps probing |
| Failover took longer than 3 s | 12 in 12,000 | A replica had lost power, so the sites' idle links to it were half-open, and it was elected before their next keepalive probe, 120 s later. This is a limit of the design. Runs with such a link now have a deadline of their own; before, runs with silently dropped links had none. The first guess for it, two user timeouts, was wrong: a paused leader's kernel keeps acknowledging reports, so a site whose other links are all dead waits for the probe |
| `blocked` with every site reachable | 1 in 15,000 | The guard of the k-th key reached below the sum of the borders. The planner took that for high borders, and never narrowed the guard |
| `state_limit` below the limit | 1 in 15,000 | The sites' capacity was raised only if it could double |
| A site kept its relay although the direct link worked | 8 in the first part of a run of 100,000 | It offered its direct links once a term, so a second relay in the same term stayed. It now offers them once for each relay |
| `blocked` for a few seconds with every site reachable | 2 in 100,000 | The planner remembered that the cold-start capacity had truncated its watch list, and started no round until its next review, although the capacity had grown since |
| Endless urgent rounds for one key, with a held cut | 1 in 2,500 | Seen with the first planner only, and not diagnosed. It has not recurred with the look-ahead planner |

Both of the first two appeared in the first 300 seeds, after the scripted fault scenarios had passed.

False alarms, each fixed in the check:
- A disk that was rolled *forward* brought back events that had been acknowledged long ago, and the coordinator could
  not know for 2 s. The age of such an event now counts from the return of the disk.
- `state_limit` was reported although the limit exceeded sites x keys. Long keys take several entries.
- A mirrored site did not start on a restored backup that held a frame which no mirror had confirmed. That conflict is
  documented, and the simulated operator now resolves it as the manual says.
- An idle site exceeded its messages when its idle probe found a link that an earlier fault had dropped silently. It then
  rightly probes the others and reconnects. See [the idle messages](#the-idle-messages).
- A link to a restarted follower outlived the deadline of 2 s, in 1 seed of 24,000. The site's idle probe had gone to the
  host while it was down, and the requested probe waited behind it for TCP's backed-off retransmission. Only such a link
  now has the user timeout of 4 s instead.
- A mirror link stalled for over a minute. The model let the backoff after repeated packet loss exceed the user timeout.

## The idle messages
The first check limited the sum of an idle site's messages in 6 s to the ticks plus 4. It was wrong: with the idle phase in
every run, it failed 5 of 6,000 seeds, each on the repair of a broken link. The second added a message a replica for each
such link, and counted ticks by the shorter of the first and the last schedule. That made it weaker where the tick grows.
Both were too weak at a tick of 1.5 s, where 4 spare messages are as many as the reports.

`IdleMessageCheck` limits each type of message separately. Without a bug it fails none of 24,000 seeds. With one, these
are the failures in 300 seeds, all with the idle phase:

| planted bug | first check | second | by type |
|---|---|---|---|
| A probe with every report | 138 | 124 | 291 |
| Idle links probed ten times as often | 1 | 0 | 201 |
| A schedule in every second tick | 0 | 0 | 290 |

## Planted bugs
The first run of `plant-bugs` missed 4 of 18 in 1,000 seeds, which showed gaps in the faults rather than in the checks:

| missed bug | gap | change |
|---|---|---|
| Seal times kept across leaders | Clock origins were days apart, so a time from another machine always looked stale | Three machines in four start within 5 s of each other |
| A retried batch applied twice | Proposals reached the log in order, where a repetition is harmless | Proposals can be delayed by up to 6 s |
| No sync after recovery | It needs a kill between a write and its sync, and then a power loss inside the next recovery | A crashing disk now keeps crashing, in recoveries too |
| Order rules ignored | The planner uses them only between steady keys that are close | A stream of that shape did not help: order rules appeared in 5 of its 35 runs, and the planner removes them before keys meet. A check that every committed certificate is true did |

The missing sync after a recovery was then caught after 441 seeds on one commit, and missed in 3,000 on a later one. The
log had begun to preallocate zeros, and a recovery that cuts them off syncs anyway. The bug now matters only if the
unsynced frame is the last of its segment, and the next process also finds that segment full.

| change, each on top of those before | result |
|---|---|
| Half of the repeated crashes come at a sync | Missed in 600 seeds; replaced by the fault below |
| After each recovery of an unmirrored site, a copy of the disk loses power and is recovered too | Missed in 400 |
| A fault that crashes in the next sync; segments from 100 bytes instead of 500 | Fails 3 of 1,000 |
| A restart keeps the store's settings 7 times in 10 | Fails 7 of 1,000, all in the check on the copy |

No simulated replica submitted the barrier that a real one submits after a start. Now each does, and a phase cuts a
follower's power and requires the sites to drop their dead links. A leader that ignores that barrier fails within 20 seeds.

One bug is still missed, and is not in the script: a verifier that ignores the slack of an order rule. It was caught once,
after 676 seeds, and then not in 1,500. It matters only if two keys meet while an order rule holds. `VerifierPropertiesTest`
catches it.

## Checks and deadlines in release 0.5

| part | in the simulation |
|---|---|
| Site, coordinator and mirror protocols | Production classes |
| Site storage | Production classes on `MemoryDisk` |
| TCP and TLS | Ordered links with latency, jitter and bandwidth. Loss costs a retransmission timeout. A blocked link ends after a user timeout of 4 s; keepalives follow 120 s of silence, and five lost ones end the link. Queues are unbounded, and there is no congestion control |
| UDP | The production datagram layer, with its encryption, on the same links. A quarter of the sites in a fault run have UDP blocked throughout. A restarted coordinator does not answer the datagrams of an ended link, so after its power loss a site can wait for the missing heartbeat, which a real one does not |
| Raft | One sequence of committed entries. An election takes 250 to 700 ms and keeps any prefix of the pending entries. A deposed leader learns of it up to 3 s late |
| Periods | The production `PeriodCloser` and `SiteBackup`, on files in memory that never fail. A zone that resets its clocks every 6 s gives short hours |
| Reconnection | The delays of the real transport, with its backoff and standby |
| Clocks | Any origin, a rate error of up to 100 ppm, and steps of the wall clock. Computation takes no time |

A seed selects 1, 3 or 5 coordinators, 1 to 12 sites with up to two mirrors each, k from 1 to 10,000, the limits, and a
stream over 2 to 1,500 keys: skewed, regional, shifting, a close race, flat, nearly all ties, small everywhere but large
in sum, ever-new keys, or video segments. Up to three more rankings, some weighted and most with windows, count the same records, of which
some are late. It then enables a random subset of these faults for 5 to 40 s:

| where | faults |
|---|---|
| Site or mirror | Kill, power loss with torn writes, crashes between any two disk operations and directly before a sync, pause, full disk, empty disk, rolled-back disk, lost responses, slow reads of cuts, a link rate so low that most new keys take the bulk lane, clock steps, no traffic |
| Network | One-way and two-way partitions, resets, connections that are dropped silently, with or without a new UDP address, slow and lossy links, bursts of loss; datagrams that are blocked in either direction, duplicated, reordered or sent from a new address |
| Coordinator | Kill, power loss, pause, isolation from its peers, lag, snapshots and their installation, stalled commits, late and repeated proposals, spurious elections, clock steps, other settings |
| Operator | `sites retire`, `sites reset` and `merge` on any site, and the creation and deletion of rankings, at any time |

| promise | check |
|---|---|
| P1 | Each batch gets the positions that the producer predicts. Every cut and recovery holds all saved events, and what an unmirrored site has recovered survives a power loss. A mirrored site loses none with one of its disks. No site is reported as having lost its log unless it has, and one that lacks published events has `lost_before` |
| P2 | Every answer of every ranking equals the brute-force top-k of the events that it covers, the bounds hold the true counts, and the total is their sum. A regional ranking lists only sites that have had its labels, which change at restarts, and covers the events that they saved with them. Every committed certificate is true of its site's events |
| P3 | Replicas have equal answers at equal log positions. Versions increase, for readers too. Within a generation no watermark or window start goes back |
| P4 | No site is dropped, except by a rebuilt cluster to which it returns without the labels. An answer that omits an event acknowledged over 2 s ago flags its site as stale, and is not `live`. A site that is not stale has the window and the events that the true time gives, unless its clock and a coordinator's were wrong alike. The current view is the first answer that is neither blocked nor behind |
| Gaps | Until a rebuild, an event that follows the confirmation of a ranking's creation is counted, or is in its site's gap |
| Final answers | Each equals a recount of the events that it covers, and has every batch that was created by the end of the grace, or flags or excludes its site. A site has its copy before a replica serves it. A period has no second answer, unless a rebuild has no site with a copy |
| Queries | In a quarter of the seeds. Each result equals a recount of the positions that it states, names every site that had saved events of its interval, and never changes. After the faults, a query of a recent interval is proved without a gap |
| Backfills | In those seeds. An event from `counted_from` on is counted, or its site is flagged. `first` only falls. After the faults, a recent interval is filled without a gap |
| Reference | Every verification has the bounds and the verdict of `ReferenceVerifier`, which sums anew by key. `ReferenceVerifierTest` compares the two on arbitrary certificates |
| Protocol | No link is closed because a frame cannot be decoded or a report is invalid. A new session would otherwise hide the bug |

When the faults end, the run checks deadlines. Each single fault occurs in a fifth of the runs that allow it.

| situation | deadline |
|---|---|
| The random faults have ended, and the operator resets lost logs, discards the reports that this has kept, empties a restored disk that conflicts with a mirror, and accepts a site's only mirror after the loss of its disk | Live within 34 s, and then never more than 2 s behind |
| Periods end during the faults, or every coordinator disk is lost while one closes | Closed within 30 s of the recovery, and the leader has each answer again, unless a clock is still wrong or the limit on entries is too low |
| All coordinator disks are lost, before or after the removals, and the cluster is rebuilt. One site can lose its disk too, or be away until it is retired | Live within 30 s, with the same rankings and higher versions. Every site has connected by then, also at a low limit on entries |
| All coordinators are restored from backups that are 80 s old. One site can be away, and return or be retired | No answer goes back. Live within 30 s of the last site's start |
| A site is merged into another, or reset and kept away | Live within 5 s of the merge, or 9 s of the reset, and then never more than 2 s behind. A link that has died unnoticed adds 25 s |
| A receiver is cut off during a merge, and returns after the log has gone to another site | Live within 30 s, with the log counted once |
| A site loses its disk, and is reset | Its reports stay counted, and the current view has the new events 10 s after it serves. Live within 9 s of their discarding |
| Wrong clocks are corrected | No flag remains 4 s after the mistimed events have left the window, or the batches from before an adoption under a leader that was ahead |
| A ranking is created and deleted three times in 6 s | No session restarts, and `default` stays within 2 s |
| All nodes lose power for up to 15 s | Live within 5 s of their start |
| A restarted site reads its first schedule up to 4 s late | Live within 3.5 s of that |
| One site is lost | The ranking over reachable sites stays within 2 s. Live within 4.5 s of the site's return |
| One site reaches only the followers | Within 2 s again after 15 s. It leaves its relay within 42.5 s of the partition's end: its next probe of an idle link also retries the direct one |
| A follower loses power and restarts | Every site has dropped its dead link to it within 2 s, or within the user timeout if TCP is already retransmitting on that link |
| The leader is killed or paused | Live within 3 s. If an idle link to a follower has died unnoticed: within 11 s of a kill, 20 s of a power loss if the site reports over UDP and a NAT has dropped all its idle links (the current view keeps 11 s for the other sites), and 48.5 s of a pause, which only the next probe of an idle link reveals |
| The events end | All are counted within 5 s of the last acknowledgement, or 30 s with a link that has died unnoticed. Then, for 6 s, each site uses no relay, sends only a report a tick and one probe, and receives at most two messages. A broken link allows a probe on each other link, and a hello, and a broken link to the leader one new session |
| The link to the leader loses keepalives | The session outlasts four. Live within 3 s of the fifth's timeout, without a relay |

These are the exceptions. `KnownLateAnswersTest` shows the first three on scripted clusters. The known issue `operator/lost-site-blocks-ranking`
shows the last.

| case | what is required instead |
|---|---|
| The limit on tracked entries is too low for the run's keys | Each deadline, and the 2 s, with 3 s more, unless the answer names `state_limit` or a lost site. While the borders still fall, an idle site may have two rounds in a tick (`KnownIdleMessagesTest`) |
| A ranking has had more dormant keys than the coordinator keeps single offsets for | The sums of the keys that lack them may be too high. They must still be upper bounds |
| A bulk frame is the first to need a TCP connection that was dropped silently | Within 2 s again 4 s later. The current view keeps 2 s for the other sites |
| The current view changes its scope | 60 ms more, for the commit |
| A stopped site cannot be merged, and is still in the sum | The deadlines apply to the ranking over reachable sites |

With `--faults` aimed at clock steps and crashes, 3 in 500 fail without a broken promise: a site still waits for the leader's heartbeat after a recovery at a
low limit, or the operator has yet to repeat a merge that was refused for a window that started ahead.
