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
