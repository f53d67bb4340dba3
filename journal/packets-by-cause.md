# Packets by cause

## Problem

Packet headers and upkeep were 63 of 161 IP bytes a second in `one`, 310 of 670 in `live-channels` and 409 of 2,495 with 32 rankings. Upkeep was a remainder, so
nobody knew which packets it paid for. `benchmarks/wan` now prints them by path and cause. On 6e41dfd4, seed 1:

| IP bytes a second | `one`, 24 sites | `live-channels`, 24 | `from-empty`, 24 | `rankings-32`, 6, with the changes to requests below |
|---|---|---|---|---|
| The 45 bytes of each frame's first datagram | 49 | 113 | 100 | 217 |
| Second copies, with their payload | 0 | 136 | 215 | 64 |
| Requests and responses, with the frames that they repeat | 8.9 | 57 | 187 | 74 |
| Heartbeats | 3.1 | 0 | 0 | 0 |
| Probes of the links to followers, and TCP's keepalives | 3.0 | 2.2 | 1.8 | 2.3 |
| Schedules; version notices, with their headers | 1.9; 0.8 | 4.5; 0.8 | 7.5; 1.0 | 0.9; 1.0 |

I had expected waste among the heartbeats, probes and notices. Together they are under 9 bytes a second. The waste was in repair.

## Needless requests

Without any loss, `from-empty` still had five requests a site. Nearly all were for the reply to a round, which was only late.
Bytes a second of requests and responses, with each change alone, at 16 sites and 1% loss, as the mean of seeds 1 to 4:

| Change | `from-empty` | `live-channels` |
|---|---|---|
| None | 171 | 61 |
| No sample of the round trip from a frame that only crossed a tick, or from a response that may be to an earlier request. They had made 300 ms look like 47 | 184 | 55 |
| Replies have a timeout of their own, since they can wait for the certificate in progress | 164 | 34 |
| A request for a reply is one datagram and TLS, not two and TLS. The round and its reply were each sent twice already | 138 | 41 |
| While nothing is missing, an unanswered request waits a whole timeout and a burst, not a round trip | 142 | 51 |
| **All four** | **116** | **33** |

The first gains nothing by itself, within the noise of about 10%. I kept it because the estimate was wrong. The price of the second: a round or a reply that loses both
copies is repaired later, by as much as that site's replies have been slower than its reports.

## The empty frame

A tick of several frames ended with an empty one, sent twice, so that a gap revealed the loss of the last: 78 bytes a second with 32 rankings. Now a datagram says that
another follows (`Delivery.CONTINUED`), in a code of the header that was free. Those frames fell to 2.4 bytes a second. The last frame's loss is noticed up to 75 ms
later at 256 kbit/s, because a segment of the bulk lane may come between the two. The longest delays of two seeds were 1.84 and 1.88 s before, and 1.85 and 1.77 s after.

At 300 ms and 1% loss (6 sites, four seeds), 5 of 400 seconds had a delay over 2 s before, and 2 after. One run at 12 sites had 2.75 s, in a tick in which all 32 windows
lost a pane and one link lost two datagrams: a response repeats only the first of a burst's missing frames.

My first version dropped the mark when a frame was repeated. A lost first and second frame would then have waited for the next tick, in 4% of the ticks at 400 sites.

## Seeds that no tuning used

Both changes, at 24 sites, as the mean of seeds 7001 and 7002: requests and responses fell from 155 to 99 bytes a second in `from-empty`, and from 63 to 38 in
`live-channels`. They stayed at 8.2 in `one`, where each is for a real loss. The first 20 s of `live-channels` had a delay over 2 s in 7 of 12 seeds on 6e41dfd4, and in 5 with all changes.

## What stays

| Idea | Why not |
|---|---|
| Not repeating a frame that was sent twice within the last round trip | Built and measured: 77 to 76 in `from-empty`, 31 to 23 in `live-channels`. A site measures its round trip only once, while the leader is cold, and too long a value would omit a repair |
| Parity in place of a round's second copy | Calculated: two halves and their parity cost 590 bytes more for a frame of 1,000, not 1,045, but fail three times as often |
| A first request without TLS | 4.5 bytes a second in `one`. A report would be late when UDP has just been blocked |
| Rarer heartbeats or probes | They are the only signs of a dead link, and the simulator's limits allow no more than 10 s |
| Schedules only in place of heartbeats | Calculated: 1 byte a second |
| No connection id | 2 bytes a datagram, for an address table and a second header |
| Fewer false verdicts of `LOSSY` | Calculated: at 1% loss a link sends twice for 2% of the time. A higher threshold would delay the copies that 5% loss needs |

One datagram a tick takes 45 bytes, of which 28 are IP and UDP and 12 the tag. With heartbeats, probes and the repair of 1% loss, `one` cannot go below about 62 before its first count.

## The kernel's count

`benchmarks/kernel-counters SCENARIO 4`: four real sites at 20,000 events/s on loopback, from empty, one run each, against three seeds of the simulation with the same options.
Every answer matched the oracle.

| IP bytes a second of a site, and packets | Loss | Kernel | Simulated |
|---|---|---|---|
| `one` | 1% | 138, 1.14 | 123 to 128, 0.99 to 1.04 |
| `one-window` | None | 285, 1.25 | 293 to 304, 1.07 to 1.13 |
| `four-windows` | None | 437, 1.26 | 461 to 497, 1.07 to 1.15 |
| `live-channels` | 1% | 630, 4.18 | 552 to 586, 3.22 to 3.59 |
| `from-empty`, on a later build | 1% | 847, 2.83 | 841 to 1,034, 3.14 to 3.28 |

The means agree within 12%. The simulation omits a site's announcements, which are 0.04 packets a second. The kernel's first 30 s include the start of the load's JVM.
Four windows cost 1.53 times one here, at an age of two to three minutes, and 1.38 times in the simulation of counts that are an hour old.
