# One scheduler for each link

## Problem
In 15f7ca6 each ranking paced itself, all frames shared one order, and a change of the catalog restarted every session. On 400 real
sites, five new rankings made `default` 4.8 s late. On 2 sites, 4 and 8 flooded rankings made it 5.1 and 10.3 s late.

## Design
Small reports and plans go at once in a routine lane. The others wait for a bulk lane with its own order, by fair queueing. The catalog
travels inside the session. This replaced the shares of `LinkPacer`, the rules for large rankings and their pauses (b093684).

Longest delay of `default` in the WAN benchmark, seed 1:

| | 15f7ca6's protocol | b093684 |
|---|---|---|
| Beside 4 floods; 8 floods | 4.2; 16 s | 2.3; 1.8 s |
| 50 creations and deletions | 15 s on real processes | 1.56 s |

## What failed
**The link was not the only shared queue.** With 30 simulated sites, five new rankings cost `default` 2.4 s. On 400 real sites they cost
it 17 s, and took up to 37 s themselves: worse than before. I had assumed that 30 sites predict 400, because they do for bytes. The
leader's queue for the log was still first in, first out, and a backlog halved every site's rate, routine reports included.

Now routine reports enter a batch first, and bulk reports fill up to 512 kB of it, round-robin by ranking. A bulk report is acknowledged
only when it enters a batch, so a slow log slows the bulk lane alone, and the halving is gone. With 400 simulated sites:

| modelled time for an entry | `default` | first proofs |
|---|---|---|
| 30 ns | 2.35 s | 3.0 to 6.4 s |
| 150 ns | 2.86 s | 3.4 s for one; none within 10 s for four |

Three more causes came from real processes. Their gains were not measured alone.
- A certificate takes 20 to 65 ms on average at a loaded site, and the benchmark allows 20. A frame waited 50 ms, so up to half of a
  large site's ticks had a second frame, which shares no increments. It now waits up to 150 ms.
- Plans name many keys in a ranking's first seconds, which lowered its border, and that recovered by one doubling in two minutes. The
  real run had 1.1 million entries until a new leader started afresh, and then 0.8. A recovery time that follows the counts' age kept borders from falling
  where they should, and was reverted. The ranking was `errors`: halving its border
  took it from 620 to 1,500 entries a site, where the policy had assumed 200 more. In a window it now assumes that the entries double.
  `six-from-empty` at 80 sites then costs 451 IP bytes/s with full windows, against 511, with 155,000 entries against 232,000 (with the finer weights and deferred keys too).
- Any part above one datagram was bulk. Simulated video at 40 sites then took 2.02 messages/s, and 0.97 with the routine budget as the limit.

Options for the site's end, on 40 simulated sites with five new rankings. Longest delay of `default` in four seeds:

| | s |
|---|---|
| Datagrams only while the link has at most one queued | 1.78, 1.58, 1.66, 1.76 |
| **Datagrams up to the routine budget** | 1.61, 1.55, 1.54, 1.72 |
| And acknowledgements in the bulk lane | 1.55, 1.84, 1.75, 1.61 |
| And ticks sent twice during bulk transfers | 1.45, 1.56, 1.81, 1.56 |

## Rounds and the leader's queue
The figures are the longest delay of `default` and the first proofs of the five new rankings, in seconds, with 400 simulated sites and one run each. "Measured" charges the
leader's real computation on one core of a busy machine, and is the only mode that resembled real sites.

| | `default` | `hot` | `hour` | `heavy` | `clients` | `errors` |
|---|---|---|---|---|---|---|
| Before, 150 ns an entry | 1.95 | 4.1 | 3.0 | 9.5 | 3.9 | 8.2 |
| A round waits for nine tenths of its replies (5d048bc), 30 ns | 1.76 | 3.1 | 3.1 | 4.7 | 2.0 | 5.3 |
| The same with deferred keys, on 400 real sites (447714b) | 7.7 | 27 | 27 | 27 | 9.6 | 7.6, and blocked again until 27 |
| The same, measured | 2.25 | 8.0 | 8.1 | 10.8 | 3.9 | 15.0 |
| Late decoding, two parts a ranking, equal bytes, measured | 1.95 | 4.0 | 3.7 | 8.4 | 2.1 | 10.4 |
| The same with a longer short timeout, measured at a higher load | 2.84 | 4.7 | 5.5 | 8.3 | 5.0 | 12.2 |

The first two rows differ in the modelled cost too, so they do not isolate the quorum.

*Wrong guess:* that the modelled cost for each entry predicts a creation. The real leader was limited by names, which that model does not charge.
- It decoded each frame's names on arrival, at about 5 µs a name (0.8 to 1.3 µs in a microbenchmark). Frames arrived faster than that, and
  commits waited in the same inbox, so no ranking had a version for 4.7 s.
- The log then took about 45,000 distinct names a second, and each site could have 2 s of its link queued there: over 10 s in all. A reply to a
  round waited behind that, and so did every later tick of its ranking.
- Round-robin by reports gave `errors`, whose keys are all distinct, most of each batch.

Removing the halving had a second cost. A leader whose commits took longer than the tick fell behind without limit, because slow commits also
*shorten* the tick. The tick now has the commit time as its floor. The first form used the longest commit, and one stall then set a tick of 4 s
after it had ended. It uses the shorter of the last two.

## Keys that pass the border together
In a flash crowd, 300 keys passed the border in one tick. Their 10 kB put every site's report in the bulk lane, over TCP, with 1% loss. A key
within 30% of the border need not be sent for the proof to hold, so such keys now take only a share of the routine lane in each tick.
`flash-crowd-300ms-loss`, 400 sites, seed 9301: the longest delay in the climb fell from 3.27 to 1.76 s.

A repair request sent twice was considered for the remaining 2.31 s of that run, and not built: the three losses that it needs occur about once in 90
minutes with 48 sites at 300 ms.

## Ticks of several frames
With 32 rankings a tick has three or four frames. The last was sent twice, because no gap would show its loss, and halving the list separated
rankings that share increments. `rankings-32`, 40 sites, seed 1:

| IP bytes/s a site | Payload | Retransmission and upkeep | In all |
|---|---|---|---|
| Before | 2,343 | 900 | 3,548 |
| Split between projections (the payload); an empty last frame (the rest) | 2,083 | 209 | 2,606 |

## Sites that a round skips
A round skips the sites that are exact for its keys. They were meant to get the round's other targets with the next plan, but none followed while
the targets stayed the same. A young `errors` then had a round in nearly every tick, each for the sites that the last had skipped. They now get
them when the round ends. `six-from-empty --only default,errors`, 100 sites at 180 and 300 ms, seconds 45 to 120, four seeds:

| | Rounds/s | Messages/s | Longest delay |
|---|---|---|---|
| Before | 0.29 to 0.41 | 1.59 to 1.70 | 1.69 to 2.61 s |
| Fragments (below) | 0.07 to 0.37 | 1.55 to 1.66 | 1.69 to 2.69 s |
| **A plan after the round** | 0.05 to 0.11 | 1.48 to 1.53 | 1.70 to 1.87 s |

*Wrong guess:* that late rounds came from frames above 1,183 bytes, which use TLS, where a lost last segment costs a timeout. The commit "Send a routine
frame that exceeds a datagram in fragments" sent them as datagrams, and the next one removed that. With `old-segments` on 18 sites and two seeds, the
longest delay was 3.64 and 2.82 s against 1.83 and 2.59, at 2.0 messages/s against 1.2. On 100 sites, three seeds of 300 s had 12 late seconds
against 6. Why they did worse was not isolated. The trace of that experiment showed the real cause.

## A ranking by bytes that a lost site blocks
With 40 of 400 real sites cut off, there were two rounds a second. The keys that the lost sites leave open had rounded sums, and each tick asked for
the exact ones. They are now asked for only when the ranking over the reachable sites is unproved. `six-lost-1 --workload cdn-crowd`, 60 sites: 0.68
rounds/s and 2.15 messages/s fell to 0.09 and 1.53. The complete answers were blocked about as long as before.

## 100 rankings on 256 kbit/s
A tick of 100 rankings fills the link for a few hundred milliseconds. The routine lane now holds 0.6 s of the link, and is paced.

*Wrong guess:* that the late answers that remained came from the lane's size. The leader asked 1.4 times a second for datagrams that were
still queued behind their own burst, and each answer lengthened the queue. Its timeout now allows for the bytes of the site's last tick, and a
site repeats no frame that cannot have left yet. A catalog update also carried all 100 definitions to every site, ahead of that tick's plans.
It now carries the difference. `rankings-100`, three sites at 80, 180 and 300 ms:

| | IP bytes/s a site | Longest steady delay | Start |
|---|---|---|---|
| Before | 12,800 | 2.3 to 2.8 s | 35 s |
| After | 7,400 | 1.95 s | 10 s |

## Still open
- A sparse ranking must send every key until its k-th count exceeds the number of sites ([report coding](report-coding.md)).
- One round fits in 2 s at 300 ms with a repaired report, and two do not. Sealing earlier at distant sites would gain about 0.1 s.

## Rules in release 0.5

| | routine lane | bulk lane |
|---|---|---|
| Carries | Parts that fit a datagram, up to 0.6 s of the link. Larger ones up to one burst: 150 ms and a datagram | The largest parts beyond that, a report with more keys waiting behind it, and the keys of a closing period or a query |
| Sends | A burst at once, and the next when the link has carried it. Rounds go first, and parts above a datagram last | One part at a time over TLS, by fair queueing among the rankings |
| Rate | Never waits for a bulk frame, while datagrams work | What routine frames leave of 85% of `--link-kbit` |
| Acknowledged | Only by the datagram layer | By `BulkReceived`. The lane stops with 2 s of the link unacknowledged |

A tick that needs several frames keeps the rankings of one key, filter and weight together, because they share their increments.

A ranking stays in the bulk lane until its last part there is acknowledged, because a routine frame could overtake it. A site starts
a ranking's first certificate only after its first plan, and the next only when the last is in a frame and at most one is unacknowledged, so a ranking that waits skips ticks and builds no queue. Without waiting keys it sends one more bulk frame at most, and then waits until it can use the routine lane. A report
takes new keys for 0.4 s of the link, at most 128 KiB, and the border covers those that wait. Without datagrams, a routine frame can
wait behind one such report.

| control | limits | because |
|---|---|---|
| `LinkScheduler`, at both ends | Bulk frames, to what is left of the link and of the site's rate limit | Keys that queue on the link delay the counts that a proof needs |
| `FlowController`, at the leader | All sites together, in equal shares, to the log's measured throughput or 8 MB/s if that is more. Only for 3 s after a second without idle time | Thousands of links are faster than the replicated log |
| `Batcher` and `BulkQueue`, at the leader | Bulk reports, to 512 KiB of a batch, after all routine ones and with equal bytes for each ranking. Each is acknowledged only when it enters a batch | A slow log then slows the bulk lanes alone |
| `PlanSender`, at the leader | Count queries, to a quarter of each link. A site beyond that is not asked | Plans wait behind them |
| `WritePacer`, in the transport | Each packet, to `--link-kbit` | A slow link drops a burst |

A ranking with bulk reports in that queue is verified when they are in the log, or 1.5 s after it was due.
