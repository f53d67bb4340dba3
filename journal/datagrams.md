# Reports as datagrams

## Problem

On stable traffic a site sent 9 bytes of payload a second, and paid 97 to 100: each report carried 75 bytes of IP, TCP,
TLS and framing, and drew a 52-byte acknowledgement. No planner could lower that. And TCP repairs a lost report only
after its retransmission timeout, so 1% loss at 400 sites gave delays of 2.4 to 2.7 s.

Unless stated, figures are from `benchmarks/wan`: 400 sites, 80 ms, seed 1, IP bytes per site per second in both directions.

## Protection

`ProtectionBenchmark` runs both candidates in memory. CPU is for both ends, over three runs on a busy VM.

| | Report of 14 B | Set-up | CPU for a report | CPU for the set-up |
|---|---|---|---|---|
| JDK DTLS 1.2, ChaCha20-Poly1305 | 73 B | 5,150 B | 5.8-8.1 µs | 7.6-8.7 ms |
| JDK DTLS 1.2, AES-GCM | 81 B | 5,174 B | 2.6-3.8 µs | 7.2-8.7 ms |
| **The JDK's AES-GCM, with keys sent over the TLS link** | 59 B | 380 B | 1.8-2.2 µs | 0.03 ms |

The standard protocol would have won within 15%, and is 24% dearer. It also has no connection id in the JDK, so an
address change needs a new handshake, and 400 handshakes would follow every failover. The keys are sent, not derived,
because JDK 17 has no TLS exporter. The tag has 96 bits, the shortest that the JDK allows.

Counters are cut to 7 or 8 bits. A late datagram whose sequence number was expanded wrongly would deliver an old report
as a new one, which is a wrong answer. So the tag covers the full values. An 8-bit packet number can lose step during a
long blockage; each retry therefore has new keys, which also removed the site's retry timer.

## Where the layer is

Under the session, on the link's I/O thread, negotiated by ALPN. Inside the session it would have needed a wire version,
and a repair would have waited for the thread that verifies or syncs. The session gives only three hints: how urgent a
frame is, when the next tick is, and a follower's probe.

## Repair

The leader asks for an overdue report on both paths at once. That costs about 390 B against 220 B for two datagrams,
but one mechanism then covers loss, UDP that has just been blocked, and a changed address, each in one round trip.
Rounds are sent twice always: they are so rare (0 to 2 in ten minutes) that adapting to the loss rate would gain nothing.

| Change, alone | Before | After |
|---|---|---|
| Datagrams with a heartbeat every 15 s: regional; at 300 ms; drifting; flash crowd | 97-100; 142; 120; 268 | 47.7; 67.1; 67.0; 216 |
| The heartbeat every 10 s (below): regional | 47.7 | 49.6, with other changes to the reports |
| Only the site sends TCP keepalives: TCP's part | 5.2 | 4.4 |
| A longer round trip must be measured twice: drifting with 5% loss; with 100 ms bursts | 97; 78 | 85; 70 |
| No fallback while TLS is silent too: longest delay with 500 ms bursts | 6.53 s | 2.54 s |

- *Wrong guess:* that repair is invisible above the layer. A repaired `Schedule` arrives late, which looks like a longer
  round trip. One such site shortened the tick, which sent 400 schedules, of which some were lost again.
- *Wrong guess:* that four unanswered requests mean that UDP is blocked. In a burst they meant that the link was down, and
  the fallback then waited for TCP's backed-off timer.
- A site suspends reading after each frame. Dropping datagrams meanwhile would have lost the second of every pair.

## Dead links

TCP's acknowledgements told a site within 4 s that it was cut off. Datagrams cannot, and a heartbeat every 3 s would cost 15 B/s.

- The followers tell the site when the leader marks it unreachable, at no steady cost.
- After its TCP timeout the leader repeats an authenticated `CLOSE`, so a site learns of it when the partition ends. A
  stateless reset as in QUIC would also cover a reboot, but it would reply to old and altered datagrams.
- The heartbeat covers the rest. At 15 s the simulator failed a cut of only the direction towards the site, which stays
  invisible until something is sent that way. At 10 s it meets the unchanged limits.
- The simulator also showed a TLS connection that had died unnoticed under working datagrams, and later held up all
  frames behind a probe. Small frames now use both paths, and a new source address makes the leader test the connection.
  The model of a forgetful NAT now changes that address too.
- *Wrong guess:* that a site may close any link on which the leader is silent for 2.5 s. With 400 real links on a VM at a
  load average of 200, failovers left gaps of 53 to 80 s while the sites reconnected again and again. No run on TLS was
  made at that load, so the timeout's share is not known, but it can only add handshakes to an overload. A link now
  closes early only if TCP retransmits. Side by side at a load of 80, two kills and two pauses then left gaps of 1.3 to
  1.7 s with datagrams and 1.0 to 2.5 s with UDP blocked.
- *Wrong guess:* that `CLOSE` is an ordinary close. The site then waited 1.5 s for an election before it used a relay. With
  its packets to the leader dropped by nftables, an event took 5.9 to 7.6 s, against 5.1 to 6.1 s on TLS. As a timeout: 5.0 to 6.3 s.

**What is worse.** If the leader dies and no follower can reach the site, because all its connections were dropped
silently, only the heartbeat helps. `PartitionIT` drops them and kills the leader a second later: one gap of 9.4 s with
datagrams, and a longest gap of 4.9 s without.

## The kernel's count

`benchmarks/kernel-counters 6 360`: six real sites. Their counts are minutes old, so the payload is larger than in the
benchmark, and the comparison is of the rest.

| | IP bytes/s | Payload | Overhead | Simulated overhead | Packets/s | Simulated packets/s |
|---|---|---|---|---|---|---|
| Datagrams | 96.6 | 57.5 | 39.1 | 39.2 | 0.841 | 0.84 |
| UDP blocked, 240 s | 151.4 | 59 | 92 | 91.2 | 1.450 | 1.428 |
| The first release | 137.3 | 48 | 89 | | 1.406 | |

## What remains

| Regional traffic | B/s |
|---|---|
| Payload | 9.6 |
| IP and UDP headers of 0.67 reports and 0.03 plans | 19.5 |
| Their link header and tag | 11.8 |
| Heartbeats | 3.4 |
| Probes of the idle links to followers | 3.4 |
| TCP keepalives of the leader's link | 1.0 |

| Next step | Gain | Why it was not taken |
|---|---|---|
| A tick of 1,600 ms | Measured: regional 46.5 in 0.80 packets, drifting 65.1, flash crowd 210 | Two rounds took the delay to 1.80 s at 1,500 ms, and a repair adds 0.11 s. The longer tick would spend the room that both need together |
| Rarer probes of idle links | Up to 3.4 | The followers' warning now depends on those links |
| No connection id in reports; find the link by source address | 1.4, calculated | A second header format and an address table, for 3% |

## Rules in release 0.5

Datagrams go to the port number of the TLS link, and replace TLS only after they have made a round trip. Every replica sends keys
when a link opens. For 2 s after a `STREAM` frame, frames then go on both paths, so that a lost segment does not delay a new session. A coordinator does that
only within 2 s of a datagram from the site, and otherwise its `OFFER` has new keys.

The session splits a message over 1,180 bytes into fragments of that size (`Fragments`), except a hello or resume.
A bulk message is split into fragments of one second of the link, each of which renews the session.

Any other frame uses TLS alone if it exceeds 1,183 bytes, if 64 frames are unacknowledged, or while over 1,200 bytes wait for the
site's `--link-kbit`. Datagrams are therefore never queued, or fragmented by IP. Bulk frames do not count as waiting, because the session
leaves room beside them. A relayed link uses only TLS.

| end | what is missing |
|---|---|
| either | a frame before one that has arrived, for 20 ms; or an announced frame, for that and the time of two full datagrams |
| leader | a report after its tick, the reply to an urgent frame, or the acknowledgement of a frame in the next report |
| site | any packet for 10 s. The leader sends a heartbeat after so long a silence |

The timeout is the largest of the last 16 delays, at most 100 ms above their median, plus 30 ms. Replies have delays of their own. Any frame ends the expectation of a report, so the leader
renews it after each. The first request goes on both paths, and the peer repeats its unacknowledged frames on each. So a report is in time even if UDP has just been
blocked. Later requests become rarer while the peer is only late.

A burst takes time on a slow link. So the leader adds the time of the site's last tick to its timeout, and the site repeats no frame that is still queued
behind its burst.

| the link | then |
|---|---|
| Has lost a frame | The request is two datagrams, each of which gets a response. That for an overdue reply is one |
| Has lost a request or its response, or another frame shortly before | The request is three datagrams |
| Loses about 5% or more, which takes 40 to 100 datagrams to tell from 1% | The leader sends `LOSSY`, and both ends send one more copy of each frame until `CLEAN` |

| datagram | sent | effect |
|---|---|---|
| A test request, one byte | By a coordinator, at each change of leader, for a stalled frame, and in reply to an unknown connection id from a host that has had a link, or from any in the first 20 s after a start | The site probes its links, at most once in 5 s for each link |
| An announcement, the CRC-32C of the site's id | By a site that reports in datagrams, to one follower every 25 s. It costs 1.3 IP bytes a second, which the simulator omits | If it comes from the host of that site's link, the follower sends its test requests to that port |

With over 127 unacknowledged frames, the receiver also tries the acknowledgement near the previous one.
