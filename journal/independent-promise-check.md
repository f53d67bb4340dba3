# Independent check of the promises

The product's tests and its oracle were written with the code, and can share its misreadings. `checks/promises` was
written from the documented promises, without reading the source or the tests. It records what HTTP clients send and
receive while real processes fail, and compares that with a brute-force count. The later scenarios `membership`, `many-links` and
`state-limit` were written with knowledge of the source.

## Promises

| Source | Promise | Rule |
|---|---|---|
| P1 | Acknowledged batches hold consecutive positions, survive faults, and are all counted at rest | `positions`, `final-watermark` |
| Ingest API | A resent sequence gets its first positions and counts once, across restarts | `resend`, `reply`, `refusal` |
| Mirrors | A mirrored site loses nothing with an empty or old disk | The same rules |
| Operations | An unmirrored site with a lost log is shown as `log_lost`, stays counted, and stops acknowledging | `lost-log-ack`, `recovery` |
| P2 | The exact order at the watermarks, ties in UTF-8 byte order, for `/v1/topk/reachable` too | `ranking`, `ranks` |
| Read API | Bounds hold the true count, and are equal with `--exact-counts`; watermarks are batch boundaries | `count-bounds`, `batch-boundary` |
| P3 | Versions follow real-time order over all readers and replicas, and their content is fixed | `version-order`, `stream-order`, `version-content` |
| Read API | Watermarks never fall, and only a reset raises a generation | `watermark-order`, `generation` |
| P4 | Every site is listed, and is stale if an event older than 2 s is omitted | `site-list`, `stale-flag`, `status` |
| P4 | 2 s when healthy; 3 s across a leader failure; an idle site is not stale | `freshness`, `availability`, `failover`, `idle-stale` |
| P5 | Messages are below 1% of the events on stable traffic | `message-share` |
| Read API | Gzip and slow streams carry the same versions, in order; a stalled reader stays connected and catches up | `version-content`, `stream-order`, `stream-id`, `stream-delay`, `slow-reader` |
| Ingest API | 1,000,000 events are saved; one more, and eight other bad requests, save nothing and use no sequence | `input-limit`, `positions` |
| Operations | A rebuilt cluster gives no answer before its roster has reported, and reuses no generation | `rebuild`, `generation` |
| Mirrors | Nothing is saved through an `unverified` mirror; a replaced process acknowledges nothing | `unverified`, `fencing` |
| Operations, Protocol | Both ends of a link keep to `--link-kbit`, and the sites together to the leader's 8 MB/s | `link-rate`, `leader-rate` |
| F3 | A site or the leader fails while a burst of new keys is being resolved | The rules of P2 and P3 |
| Operations, Replication | `replicas set` replaces a dead follower, a live one or the leader. After a failure at any step, the same command completes it. Sites report with their old options | `membership`, `recovery`, and the rules of P1 to P4 |
| Replication | A change with a silent or foreign new replica, or with no reachable majority, is refused with no effect | `membership` |
| P4, Protocol | Beyond a site's capacity the reason stays `state_limit`, across restarts, and no running site is flagged unreachable. Events that separate the top k end it | `state-limit`, `recovery` |

Not checked: partitions, power loss, full disks, clock steps, changes of the number of replicas, source offsets, JSON ingest, tokens, the
halving of the leader's rate, and the freshness of the other sites while one is down. Also not checked: groups of 1 or 5 replicas, corrupt
files, a change of `--k` or of the limits by a rolling restart, a site added later, a replica's disk from another cluster, `force-recovery`,
the 503 of a removed replica, a rebuild after an interrupted membership change, and the failover time during a burst or such a change.
The clusters have 2 to 4 sites, and `many-links` 10, at a few thousand events/s each.

## Runs

Each run has four clusters, six from seed 70412, seven from seed 80102 and nine from seed 90217, on one shared machine with 32 cores. Delay is the largest age of an omitted event in a healthy
interval. Failover is the time from a leader's kill or pause to a live answer with every earlier event.

| Commit | Seed | Faults | Events | Answers | Load average | Safety | Timing misses | Delay | Failover | Messages per event |
|---|---|---|---|---|---|---|---|---|---|---|
| 5e11e58 | 1 | 54 | 10.1 M | 93,148 | 75-207 | **Failed**: finding 1 | 0 | 1.76 s | 2.50 s | 0.02-0.04% |
| b1bcd30 | 2 | 74 | 11.4 M | 137,415 | 46-75 | No violation | 0 | 1.68 s | 1.14 s | 0.03-0.05% |
| 4b88859 | 3 | 74 | 11.3 M | 133,470 | 15-69 | No violation; finding 2 in both unmirrored clusters | 0 | 1.59 s | 1.20 s | 0.02-0.04% |
| e8c48ad | 70411 | 74 | 12.1 M | 136,090 | 36-102 | No violation; finding 2 | 0 | 1.57 s | 1.04 s | 0.02-0.03% |
| e8c48ad | 70412 | 104 | 21.3 M | 227,769 | 21-102 | No violation; finding 2 | 0 | 1.67 s | 1.04 s | 0.02-0.04% |
| 975320d | 70415 | 106 | 21.5 M | 238,772 | 15-70 | No violation; finding 2 | 0 | 1.60 s | 1.63 s | 0.02-0.03% |
| c01d4b2 | 70416 | 106 | 21.2 M | 248,913 | 10-46 | No violation; finding 2 | 0 | 1.54 s | 0.95 s | 0.02-0.03% |
| a85bf98 | 80102 | 114 | 24.7 M | 257,282 | 28-92 | No violation; finding 2. **Liveness failed**: findings 6 and 7 | 0 | 1.78 s | 1.43 s | 0.03-0.05% |
| fda2467 | 90217 | 130 | 27.7 M | 368,709 | 5-81 | No violation; finding 2 | **71 reads**: finding 8 | **4.56 s**; 1.70 s without `many-links` | 0.88 s | 0.02-0.04% |
| 1050c88 | 90217 | 130 | 27.9 M | 369,026 | 8-78 | No violation; finding 2 | **59 reads** by the stricter `idle-stale`: findings 8 and 9 | 1.79 s | 1.18 s | 0.02-0.03% |

The first run reached its time limit before 18 of its 72 faults. Seed 80102 was confined to 14 cores, and its two failures left 14 faults
unrun. Both runs of seed 90217 ran every fault (`--duration 1800`), and ended with exit code 3. The checker also plants errors (16, now 20) in each history, such as
swapped ranks, an old version and a batch counted twice. It reported all of them in each cluster of the later runs.

## Findings

1. **A reset on a restored directory kept the backup's events.** The docs said that `sites reset` removes all of the site's
   earlier events. With a backup at watermark 50,063 and 67,339 acknowledged, generation 2 began at 50,063; a second cluster
   did the same. With that prefix added to the oracle, every answer of both was exact. The behavior is intended, since saved
   data is never discarded, so the docs were corrected. The checker now expects the prefix. Its first form took the prefix's length
   from the site and checked only a lower bound, which a second review found weaker than before. It now drains the producers
   for the backup, and requires exactly the acknowledged watermark, or 0 for an empty directory.
2. **A rolled-back site acknowledges while no coordinator answers.** It refuses events for about 3 s, then reuses positions
   that it had reported, until a coordinator detects it. Putting the current directory back then drops those new events.
   This is a limit of P1 without mirrors, which [Guarantees](../docs/guarantees.md) states. The second run missed it because
   it probed for only 2 s; a separate experiment found it, and the checker now probes for 6 s.
3. `cluster --coordinator-arg=--exact-counts` was rejected as a missing parameter at 5e11e58. `cluster --exact-counts` works.

With that stricter check, the two unmirrored clusters ran again on the final code (`--seed 3`): 38 faults, 76,333 answers,
no violation, and all planted errors reported.

## The second review of the checker

It had three gaps. A reader thread that failed on a malformed body ended silently. A read with status 500, or a timeout in a
healthy interval, raised no finding. And the fault with a lost single mirror accepted a site that did not wait for the operator.

Two of the new faults tested too little at first:

- **The replaced site process.** On the code before fcbb94b it showed only a conflict, because the coordinator saw the old
  process's shorter log and stopped it. With the coordinators paused, `fencing` and `positions` fail on that code with one and
  with two mirrors, and pass on the current code.
- **The burst.** With the same keys at every site, the sites did not have to send them all (seed 70414). A guard now requires
  that half of the burst's bytes were sent, and each site gets its own keys.

The peak rates over 2 s were 7,748 bytes/s on a link of 8,000, and 7.6 MB/s to the leader. Slow readers skipped up to 11
consecutive versions, with gzip up to 10, where the answers have long keys. With short keys, the buffers hold most of a 20 s stall.

4. **`state_limit` below `--max-tracked-entries`.** With seed 70414, four bursts gave each of 3 sites 16,000 keys of 4,000 bytes,
   which weigh 512,000 entries. The answer stayed blocked until the check's timeout, a `recovery` finding; no answer was wrong.
   A site tracks at most 500,000 entries, as [Protocol](../docs/internals/protocol.md#flat-traffic) says, so the workload was beyond a stated
   limit, and the bursts are now a quarter smaller. Operations advised raising the limit, which cannot help there, and was corrected.
5. **Connected sites were marked unreachable in that state,** 7 times in 20 s for up to 0.9 s, at a load average of 16 to 44.
   `blocked_reason` then read `unreachable_sites`. [State limit](state-limit.md) has the cause, the fix and what remains.

## Membership changes

The `membership` scenario was written with knowledge of the source, but uses only the documented commands. It has 22 faults.

6. **The group stopped if the new replica was killed while it replaced a dead one** ([fixed](membership-change.md)). The addition makes four members, of which
   one is dead, so an election needs the new one. Ratis lets a restarted replica vote only if its log shows it as a member,
   in both halves of a joint membership. `force-recovery` succeeds, but no leader is elected. The fault failed with seeds 80102, 80103
   and 80104. With 80104 it was moved to the end, and the other 21 passed: 3.1 M events, 77,859 answers, no safety violation.
   The first form of the scenario drew the moment of each failure from the seed, and missed this one (80101). Each fault now names its moment.
7. **`state_limit` in the third burst of `fast-links`** (80102, `burst, kill site`; [fixed](state-limit.md#a-block-that-outlived-its-cause)). The answer stayed blocked for 56 s, until
   the check's timeout, and sites were marked unreachable as in finding 5. The bursts held 27,000 keys, but the coordinator tracked
   38,265 entries: a returning site's share was filled with other sites' watched keys.

Neither recurred with seed 90217, in which all 22 faults of `membership` and all 4 of `fast-links` passed.

## Many tied keys

8. **Partly fixed: with 60,000 tied keys at rank k, answers stayed late after the burst was resolved** (`many-links`, fda2467). The answer was first live
   again 31 s after the burst began. In the healthy interval 23 s later, 71 reads omitted events of 3.6 to 4.6 s, at a load average of 74.
   The status alternated between `live` and `degraded` until the cluster stopped, also with no events arriving. Every answer was exact,
   and every late site was flagged stale.

   The machine's load is not the cause. One more run of that scenario alone, with the same seed and a profiler on the leader for 10 s, had
   57 such reads of up to 2.70 s at a load average of 6, after the profile had ended. The leader's `protocol` thread took 90% of a core.
   Of its 755 samples, 419 were in `verifyScopes` and 328 in `Planner.update`. `Verifier.verify` kept every tie as a candidate and sorted all
   of them for each batch, which alone took 279 samples. In the first run the leader also wrote two snapshots of 241 MB within 7 s at rest,
   since the time spent on entries triggers them. [Guarantees](../docs/guarantees.md) names flat traffic as an exception to the 2 s, but only
   as `blocked` while keys are sent.

   The ties below rank k are [no longer sorted by key](state-limit.md#many-ties-at-rank-k). In one run at 1050c88, no read missed the 2 s:
   the largest delay was 1.79 s. **Then still open:** at rest, 35 of 162 polls were `degraded`, at a load average of 73. They omitted no event,
   but flagged reachable sites stale. The other eight clusters had no such read. That run was not profiled.

   [late-reports.md](late-reports.md) has the fixes, and a run at fbd4a59 that failed on timing. At 19511b9 the same seed passes all nine
   scenarios with exit code 0: 130 faults, 27 million events and 367,257 answers, with a largest delay of 1.57 s and failover of 1.09 s.
9. **Fixed: `idle-stale` missed this.** It read only the final answer, which is taken just after a wait for a live one. It now also covers
   the polls and fast streams of the last healthy interval, at rest. It reports 244 reads in the `many-links` history of fda2467, where
   every poll of that interval was `degraded`, and 59 at 1050c88. No planted error covers this rule.

No rule bounds a needless stale flag under load either. After `pause site` in `skewed` and `regional`, the site was still flagged stale and
unreachable from 3 to 4.5 s after it was ready again, although its omitted events were at most 1.54 s old. The cause was not investigated.

## Review of changed fault tests

| Change | Safety | Availability that it gave up |
|---|---|---|
| `MirrorIT`: a skip after one of two stopped mirrors returns (fcbb94b) | Stricter. It now also requires an unchanged watermark before the skip | In [Mirrors](../docs/internals/mirrors.md#a-mirror-is-unverified) |
| `CrashSchedule`: a skip if no mirror kept a log | As strict: the skip follows the end of the replaced process, and every acknowledged event is still required. Seeds 0 to 2,999 and 7,041,100 to 7,044,099 pass | The manual lacked the case of a restart during the first copy; added |
| `MirrorModelTest`: the planted skip tolerates a refusal | As strict: each bug must still lose or repeat an event, in seeds that pass without it | None |
| The simulator skips for an only mirror that lost its disk | As strict; it has no second site process. It may also skip at a later plain restart of that mirror, which `restartOfAllMirrorsNeedsNoOperator` covers | In Mirrors |
| `checks/promises` skipped if it saw `unverified` | As strict, but it checked nothing new. It now requires that state, and a constant watermark for 4 s | In Mirrors |
| `rebuiltClusterKeepsGenerationsAndLostLogs` (8996bb7) | The old value, 2, was the bug. A lower bound replaced an equality; it is an equality again | None |
| The simulator's 2 s for a link that is already retransmitting (9ed388f) | No safety check changed. The exempt links are fixed at the restart, and must end within the product's user timeout of 4 s. The planted bug that omits the probes is still caught | In [Simulator](../docs/internals/simulator.md); within the 11 s of Guarantees |
| `joiningReplicaSurvivesASilentLeaderAfterItsSnapshot` (a85bf98) | As strict about the new replica: it fails 3 of 3 runs with `JoinGuard` disabled. The old form needed a leader of two to keep leading without its follower | The request may end with an unknown outcome. Its success after the heal is no longer asserted |
