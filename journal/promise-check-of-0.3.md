# The promise check of release 0.3

The black-box check gained eight scenarios, and now has 22, with 63 rules. [Its README](../checks/promises/README.md) maps the promises
to the rules, and lists what is not covered. Its author wrote no product code, but read parts of it to find causes.

## How to model a power loss

| Option | Verdict |
|---|---|
| SIGKILL alone | The page cache survives, so a missing sync passes |
| A loop device or FUSE | Closer to a real disk, but needs privileges in CI. Not built |
| **A preloaded library that records each sync** | Chosen. A site built without its file sync failed the check at the first power loss |

It assumes ordered directory operations and an honest disk, and tests neither the kernel nor the hardware.

At first it only delayed each sync by up to 20 ms, so a kill rarely found an unsynced Raft entry. It now blocks the syncs before the kill.
On 64d0bfa, that reproduced finding 5 at the second torn power loss. Two guesses were wrong: creating a ranking caused no snapshot at a
site, only deleting one did; and an only mirror with an empty disk waits for the operator, as documented, so that fault was removed.

## Runs

The machine has 32 cores and was shared, so delays are upper bounds. Answers are responses, of which many repeat a version.
The delay is that of `default`, from 3 s after every node was ready.

| Code | Seed | Scenarios | Faults | Events | Answers | Load average | Largest delay |
|---|---|---|---|---|---|---|---|
| f27d037 | 2027 | All 21 of that time, with `--duration 180`, which left out 101 faults | 137 | 20.9 million | 668,801 | 35-129 | 2.50 s in `links`, otherwise 1.80 s |
| An earlier form of 9f26dd6 | 2028 | `rankings`, `merge`, `flood`, `fast-links` | 17 | 2.9 million | 114,621 | 86-129 | 16.6 s (finding 3), otherwise 1.95 s |
| 64d0bfa, in CI | 1 | All 22, with `--duration 120`, which left out 128 faults | 115 | 17.9 million | 513,933 | 17-126 | 1.79 s |

No ranking, count or total was wrong, no acknowledged event was lost, and no version went back. In the first run, the longest failover
took 1.89 s, stable rankings took at most 0.033% as many messages as events, and power losses dropped writes from 70 files.
The CI run failed in `power` (finding 5). Its longest failover took 0.82 s, and in `partitions` four healthy reads got 503 at a load average of 120.

### With blocked syncs

These ran on a960621, six to eight at a time on 14 cores, at load averages of 32-119. None broke a safety or liveness rule. Nine of the
14 runs missed timing rules, mostly by finding 8, and otherwise by 503s or a delay after one site's failure, which were not investigated.

| Scenario | Seeds | Faults |
|---|---|---|
| `power` | 1-4 | 52 |
| `mirrored-power` | 1-3 | 48 |
| Both, with CI's `--duration 120` | 1 | 8 |
| Five runs of selected faults, with the reproductions of findings 6 and 7 | 1, 3, 4, 5 | 20 |

The fix of findings 6 and 7 added syncs, which used up the number that a fault lets complete. `held-syncs.txt` showed that three faults
then mostly stopped before their operation. The segment change now follows a leader's pause instead of a restart, and the recovery and the
snapshot's installation let twice as many syncs complete. Seeds 1 and 2 of `power`, seed 1 of `mirrored-power` and three selected runs
preceded that change. Four power losses just after the installation's rename passed.

An earlier run failed its self-test: after a slow start, the first answer marked every site stale, so republishing it broke no `stale-flag`
rule. The planted copy now clears the flags.

These runs had 3.5 million events and 305,527 answers, and 711 files lost unsynced writes. The delays include the outages. The largest was
52.3 s, in `mirrored-power` with seed 3, where two more faults began before `default` had caught up.

### The final run

Both ran once and at the same time, on 7367e6a with the new seed 2031, at load averages of 13-47.

| Scenarios | Faults | Events | Answers | Files that lost writes | Exit code |
|---|---|---|---|---|---|
| All 22, with `--jobs 5 --duration 180`, which left out 69 faults | 188 | 24.8 million | 767,404 | 129 | 3 |
| `power` and `mirrored-power`, with every fault | 29 | 0.7 million | 83,409 | 180 | 0 |

No safety or liveness rule failed, and every planted error was reported. Every fault of `clocks` and `partitions` ran, as did those of
window expiry and datagram loss. The longest failover took 0.84 s. Two sites acknowledged events on a lost log before its detection,
which is a documented limit. Apart from finding 9, the largest delay of `default` was 1.66 s.

`view-freshness` failed for 1.3 s in `mirrored-rankings`, with an age of up to 7.7 s: one site was killed before the other's first report
after a restart. That is the rule's known false alarm, described at the end.

The runs precede cb3a4a2, which makes the reply to a ranking's creation wait until reads include its adoption. A unit test found that race.

Each of P1 to P5 has rules. The failures at scale have only small counterparts: `churn` and the rate rules for F1, `entry-limit` for F2,
and the bursts with a failover for F3. No rule compares the traffic with forwarding, or checks the delay of a start with hundreds of sites.

## Findings

1. For 10 s after a site's restart, live answers had `lagging_senders` 0 although its shipper had stopped. Fixed in f27d037.
2. Once, on 2d92a74 at a load average of 110, a leader that was killed during a burst had not caught up 45 s after its restart. The
   other replicas kept answering. It did not recur. 11e92ca fixed [a cause of that symptom](failover-time.md#restarts), but whether it
   was this run's is not known.
3. Once, after a kill of every node, answers stayed stale for the last 10 s of the run, although the sites had found the leader.
   The leader had closed a link with "invalid report: sequence=74 does not follow sequence=0". The simulator later reproduced both
   symptoms ([two causes](simulating-combined-features.md#removing-the-exemptions)).
4. After a kill of every node, the new leader refused sites for about a second with "another process of site s1 is running", although
   none was. The sites refused events for that time. Fixed in 9980ca6.
5. A replica did not start after [a torn write of its log](ratis-guards.md#torn-writes). Fixed in 471ede2.
6. On 471ede2, all replicas were killed between a log write and its sync, recovered, and then lost power. None started again: "Found a gap
   between logs". Ratis had read the entry from the page cache, and closed its segment without a sync, so all three lost a committed entry.
   Fixed in a960621.
7. On 471ede2, a follower lost power while it installed the leader's snapshot, and did not start again: "did not match stored MD5 checksum".
   Ratis renames the snapshot's directory before the product syncs the file. Fixed in a960621.
8. Open, cause unknown. On a960621, in five of seven full runs, `default` was still stale 3 s after every node was ready from a power loss
   of all. The answers said so. In `power` with seed 2, the five named rankings were live within 1.7 s of the sites' finding the leader,
   but the watermarks of `default` first advanced 3.2 s after it showed both sites as reachable.
   It did not recur in the final run's four power scenarios, at load averages of 13-32, where the largest delay was 1.58 s.
9. Open, cause not established. In the final run of `slow-links` (64 kbit/s), `default` became live after a burst and a site's kill, and 4.3 s
   later was `blocked` by the other site for 2.1 s. The delay was 3.08 s when the next burst began, at a load average of 15. The answers were
   exact, and said that they were late. Remaining work of the burst would be a documented limit, but the record does not show the link's traffic then.
   The simulator has since [reproduced the symptom](bugs/ranking-blocked-again-after-burst.md).

Three rules were wrong. `resend` required a duplicate's reply to repeat `rankings`, and `untimed` after the site had lost its windows;
only the positions and the time are promised. The latter failed twice in the first run above, whose record passes the corrected rule.
`stream-order` took two readers with one name for one. `view-freshness` still applies when one site fails before another has reconnected,
and can then report a delay that is not promised.

## Open: the entry limit

On 7b566c1, at a load average of up to 120, `flood` saw 12,011 tracked entries with a limit of 12,000. The four runs before it had passed.
No answer was wrong. From the source, each ranking takes its new share when it is next verified, and its sites shrink only after the next plan, so
one ranking can grow before another has shrunk. That cause is not confirmed, and neither the product nor the rule was changed.
