# Simulating the features together

## Problem
Release 0.2 lost events in a merge and stayed blocked after one, although every seed passed. No seed merged, 8 of 400 made a key
dormant, and any clock step switched off all window deadlines. The link scheduler then added state that both ends must share.

## Options
| option | verdict |
|---|---|
| Add a merge as one more random fault | Not enough: dormant keys need near-ties and a tight limit, which independent draws gave in 2% of the seeds |
| Scripted scenarios | Kept for known bugs. Most of the faults below needed three or more causes that nobody would have scripted |
| 35% of the seeds aim at the combination, and a test counts what the seeds really exercised | Chosen |

Of 3,000 seeds, 663 had dormant keys, 1,364 a merge, 1,328 a clock step, and 377 all of these with a reset and a window. 1,084 used the
bulk lane, and 985 had a rounded weight. The simulated TCP could lose keepalives, but a run lasted 60 s on average and a keepalive needs
120 s of silence. With a phase of their own, 236 seeds lose one.

## What 3,000 seeds found
| symptom | cause | change |
|---|---|---|
| The current view went back to older watermarks | It checked that only on a return to the main answer, and the reachable one can also lose its `blocked` without a new proof | One rule for both |
| The view kept an older reachable answer | It ordered proofs by the leader's wall clock, which had gone back | It compares the sites' positions |
| The view was late for a site with a wrong clock | It waited for that site to be fresh in the reachable answer, which it never is | The same |
| A site's window went back within a generation | It had been merged twice, and had taken its first receiver's window | Sites that are merged with their receiver get a new generation too |
| A window with events 35 minutes in the future was `live` | The clock was corrected while the ranking's first batch waited for a mirror, so the ranking seemed empty | A batch that is not applied yet counts |
| A window stayed blocked after a merge, in 2 seeds | The first guess was the dormant offsets again. In fact `merge` had refused the window and asked to be repeated, and the simulated operator had not | The check now requires the merge of each window |
| A site was over 2 s late | Its TCP connection had been dropped silently, datagrams hid that, and then a plan took the bulk lane | A documented limit with its own deadline. Noticing it in time takes a TCP packet and its acknowledgement in every tick, 104 bytes |

## Bugs that repair themselves
When the two ends disagree, a frame usually fails to decode, the link is closed, and a new session starts from the committed
certificate. Every answer stays exact. So the simulator now fails a seed in which a link is closed for that reason, and this is the
check that catches the planted bugs in the order of the lanes.

It also failed 2 of 3,000 seeds without a planted bug:

| symptom | cause |
|---|---|
| A report with an entry index out of range | The reports of a deleted ranking had no check of their sequence number. After a lost one, the next frame was decoded against the wrong base, together with the other rankings in it |
| A site refused its own certificate | Its border, taken from the store's bound on the omitted counts, exceeded the window's total |

One planted bug was missed in 500 seeds, and is not in the script: a leader that ages a bulk report from a later tick that has
overtaken it. It should show only if a bulk frame is late by a whole tick while datagrams arrive, and that report completes a proof.

## Removing the exemptions
A review found checks weaker than those that they had replaced. Each exemption was removed, to see what it had hidden.

| exemption | what failed without it | change |
|---|---|---|
| Any report could be refused for its `sequence` | 2 of 300 seeds: a window expired while its site was in a session but flagged unreachable | The leader starts a new session on the same link |
| No phase delayed a site's first schedule | 10 of 300: the site stayed stale and unreachable for four ticks | A schedule follows the first report that is over 700 ms old |
| Idle messages were not checked while a ranking was blocked | 1 of 1,600: two watch lists alternated, with a round every 90 ms and no events | The planner names no list twice for the same cuts |
| 5 s for `resolving` in combined seeds | Nothing | Removed |
| A site that had ever lacked labels could be dropped, or change its `first` | Nothing | Only a rebuilt cluster may drop it, and `first` may only pass its watermark |

One seed sent 6 reports in 6 s while a site with room for one more key lowered its border by a key a tick, for 34 s. That ends in a proof,
so the check waits until the borders have stopped falling. Its urgent plans only raised the planned border, and could be saved.

The first two together fit the promise check's 10 s of stale answers after a kill of every node: the closed link started the four ticks
again. That run's logs were gone, so this is a reproduction of its symptoms, not a trace of it.

The same runs found three more faults, in 6 seeds. One stalled commit lengthened the tick to 4 s after the stall. A report outlasted its
deleted ranking in a stalled log. The planner gave up the ranking over reachable sites although the lost site's offsets were known.

Four seeds failed because the clock checks assumed that a site reads the leader's clock at most 300 ms late. A first schedule that is
seconds late can make two different clocks agree, and the site cannot know its delay. The checks now use the measured delay. Without a
flag they allow it at most the 2 s by which clocks may differ.

Only 14% of the seeds used the bulk lane. A fault that lowers a site's link rate to 1,000 B/s raised that to 19%. One planted bug was
still missed in 500 seeds, and is in `sessions.pml` alone: a bulk queue that outlasts its session. It should show only if those reports
enter a later batch than the next session's opening, which takes more than 512 kB of them.

## Seeds beyond 1,600
Ten of the seeds 1,601 to 12,000 failed at 64d0bfac or with the first two changes below, and three more in a run that was stopped after about 15,300.
None gave a wrong answer, and every late answer was flagged. In five the simulator was wrong:

| seed | cause | change |
|---|---|---|
| 2469 | A merge was exempt while its window might be ahead, allowing for the source's largest hidden clock error. That excused a correct window for 10 s, so the operator did not repeat a refused merge, and it expired during a check | Only a window that is ahead of the true time is exempt. That exemption too can expire during a check, as [a later seed showed](bugs/simulator-fails-under-clock-steps-and-crashes.md) |
| 8752, 10356, 14279 | A blocked answer keeps the sites of its last proof, so it never showed a complete merge. In two seeds the operator's repetitions starved another merge | The prefix shows the merge while the ranking is blocked |
| 3619 | A site left its relay 14 s after the partition, during the idle check, which had assumed about 10 s. It backs off while it has a leader | A deadline of 42.5 s, from the interval of idle probes, in every run with that partition |

Ending the backoff while a site uses a relay was not built. An attempt every 2 s would cost about 55 B/s for the whole partition, to save the relay's
55 B/s for at most 37.5 s after it (both calculated).

Two kinds of late answer are not fixed:

| seed | cause |
|---|---|
| 5582 | A routine report of 1,204 bytes exceeded a datagram, and was the first frame on a silently dropped TCP connection. The check allows that delay only for a bulk frame, and was not widened. The simulator lacks `ConnectionTester`, so it overstates the delay |
| 9679 | A ranking by weight over a calendar hour took three rounds at the start of the hour, at about 270 ms each, and the tick allows for two. The first round set the borders from a k-th estimate of 273,134 that turned out to be 0 |

The other six were faults of the leader:

| seed | symptom | cause | change |
|---|---|---|---|
| 9502, 10389 | Blocked although all keys fitted, in 9502 as `resolving` for over 30 s | A quarter of the capacity was reserved for waiting keys, of which there were none | No reserve if all keys fit |
| 10155 | 248 reports in 6 s from an idle site | Reactivating four keys freed capacity for dormant keys. Dormancy resumed, released them, and stopped | Once it has stopped, watched keys count as dormant |
| 12977 | A round in every tick at an idle site | The forecast took the lost sites' borders instead of their offsets, and released a key that the proof needed. *Wrong guess:* the share of the entries, which alternated between 256 and 258 and only triggered the plans | The forecast uses the verifier's bound |
| 7530 | All sites held their cuts 1.5 s after a proof | The planner saw no proof while a round waited 4.6 s for one site | Every commit records a proof |
| 15293 | The tick stayed at 2,250 ms after the commits were fast again | It changed only if a session had a round trip, and all were new | It shortens without one |

Each has a test that fails without its change. The seeds themselves prove little, because any change of a plan changes the rest of a run.

With all changes, 4 of the seeds 1 to 12,000 fail: 5582 and 9679, 2996 for the same reason as 5582, and 9608. In that one 960 nearly tied keys exceed
a capacity of 939. Two watch lists alternate, the planner stops at the repetition, and the sites hold their cuts. No site is full, so the reason
stays `resolving` instead of `state_limit`. That is not fixed. Releasing the cuts might end the block, but the right reason needs the
replicated state to know that the watch list is full.
