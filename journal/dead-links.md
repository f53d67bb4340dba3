# Finding dead links, and when to relay

## Problem

A site hears nothing from a healthy leader, and a paused leader's kernel keeps acknowledging reports. Only a follower can
tell the site of a new term. If the idle links to the followers have been dropped silently, the site learns that from their
TCP keepalive, up to 120 s later. The steady state may not cost more bytes.

## Probes

| Option | IP bytes/s, 3 replicas | Longest wait for a probe |
|---|---|---|
| Before: TCP keepalive after 120 s. Both ends send one, because a received keepalive does not reset the timer | 3.42 measured | 120 s |
| A heartbeat from the leader every 10 s. Not built | 7.6 more, calculated | 10 s |
| TCP keepalive after 67 s at the site and 600 s at the replica. Not built: dead sockets would stay ten minutes | The same, calculated | 67 s |
| **A `Probe` frame on each idle link every 75 s, in turn.** It is data, so neither end sends a keepalive | 3.37 measured | 37.5 s |

Taking turns helps because one live follower is enough to announce a term, and the end of any direct link now makes the site
probe all others at once. The cost is 0.027 messages a second. The bytes are from `ss` over 608 s, at 52 bytes a segment.

## Relays

The site used to ask for a relay 1.5 s after it lost the leader, and again every 1 to 3 s.

- **Too late after a timeout.** Any election has ended within TCP's 4 s, so the relay now starts at once. A reset still waits,
  since it means that the process has ended.
- **Too early after an election.** If a new leader takes over 1.5 s to answer, every site would open a relay to it. Each
  costs a handshake and a log entry, and displaces the direct link, which costs both again. A site that is linked to every
  replica that can be the leader now waits 10 s, and repeated attempts back off. This storm was derived from the code and was
  not reproduced at scale.
- *Wrong guess:* that the new leader is the one replica that sends no `FollowerNotice`. It can send one as a candidate.
- *Wrong guess:* that a site with all its links never needs a relay. Its list may omit a replica that was added later.
- Starting the relay after two retransmissions was not built. On a link with 2% loss that would happen about every ten
  minutes, and the handshakes would cost more than a tenth of the site's traffic.

## Results

Three coordinators and one site in a network namespace, without added latency, on a busy 32-core VM. `ip rule ... blackhole`
drops the packets. The time is from the fault until a follower's answer has an event that was sent right after it. Old and new
ran side by side.

| Fault | Before, s | After, s |
|---|---|---|
| The site is cut off from the leader only | 6.6, 6.6, 6.7, 6.6 | 4.9, 5.3, 5.5, 4.6 |
| Idle links dropped, leader killed | 1.8, 2.9, 1.8 | 2.1, 1.8, 1.8 |
| Idle links dropped, leader killed without a reset | 6.2, 6.0, 7.0 | 5.9, 4.6, 6.0 |
| Idle links dropped, leader paused | 116.2, 116.8, 115.8 | 31.9, 27.9, 27.7 |

The pause came about 15 s after the links were opened, so neither column is the worst case. Most of what remains in the
other rows is the user timeout, which was not lowered: at a round trip of 300 ms it allows only three retransmissions.

## A leader that the site does not list

With 400 real sites, `replicas set` replaced the leader, and the new replica won the election. No site listed it, and each
was linked to all the replicas that it took for candidates, so all waited the 10 s: 13.1 s between fresh answers. Every
failover to that replica would have cost as much until the last site was restarted with a new list.

A `FollowerNotice` now names the leader once the follower knows it, at the cost of a second notice in each election. A site
with no link to that replica relays after the usual 1.5 s. A flag for "another replica leads" would have been smaller, but
fails if the old leader is paused: its link stays open and says nothing, so it remains a candidate.

With two sites on one machine, each without one of the followers in its list, the answer was live again 1.7, 1.8 and 1.7 s after
the leader's kill, one site through a relay. At 400 sites it was not measured again: there the new replica won none of three elections.

## Dropped connections, lost keepalives and a missing replica

Reports in datagrams leave TCP idle, which had two effects in release 0.2. A failover took 10 s or more after a NAT had dropped
the connections. And one lost keepalive ended a session, because Linux counts the user timeout from the last received segment.
The timeout now applies only while a socket writes (`KeepaliveTest`). A new UDP address makes the site probe all links, and a
second connection tells a dropped link from a slow peer. Retries of a missing replica slow down while the site has a leader.

With and without these changes, by the [same method](power-loss.md#results) as for a loss of power:

| Seconds between fresh answers | Without | With |
|---|---|---|
| A NAT restarts, and the leader is killed two ticks later | 9.4, 10.6, 13.8 | 1.1, 1.9, 2.1 |
| The same, but paused | 9.4, 13.1, 14.5 | 0.9, 1.5, 1.9 |

A follower that is down costs a site 2.6 IP bytes/s, against 84.3 in release 0.2 (`benchmarks/failover --sites 6 replica-down`, one
run each). All sites were linked again within 0.1 s of its first read.

## A firewall that drops only TCP

If the leader then failed before the next idle probe, no replica could reach the site: 7.4 s after a kill and 10.9 s after a pause.

| Option | IP bytes/s | Verdict |
|---|---|---|
| Acknowledge each report | About 30, calculated | Doubles the messages |
| Keep datagram keys and a heartbeat on both follower links, so that a session can resume without TCP | 3.6, calculated | Changes the link's state machine, and large plans still need TCP. Not built |
| **Announce the site's UDP port to one follower every 25 s; it sends one byte at a change of leader** | 1.3, calculated | Chosen. The existing connection test does the rest |

A link that the test closes now reconnects at once, not after 100 to 500 ms. A large frame that TCP has timed out on twice causes the
same test, from either end. One timeout was not enough: at 1% loss it would close a working link about once in 2,500 such frames (calculated).

`benchmarks/failover --sites 4 --settle 18`, on an idle VM. The first column is one run on a busy one.

| Seconds | Before | After, six runs |
|---|---|---|
| Kill: between fresh answers | 12.7 | 1.34, 1.51, 2.47, 2.48, 2.61, 5.45 |
| Kill: from the fault | 11.7 | 0.98 to 1.25 |
| Pause: between fresh answers | 12.2 | 1.33, 1.33, 1.46, 1.60, 1.61, 1.71 |
| Pause: from the fault | 11.1 | 0.74 to 1.19 |

Without a firewall a kill took 0.50 to 0.82 s from the fault, and the difference is TCP's first retransmission and a handshake. The gap of
5.45 s began 4.4 s before the kill, and its cause was not isolated. A small frame that takes TLS alone because the link is busy was not monitored then. It
is now. Three more faults on a busy machine then had gaps of 1.52, 2.40 and 2.57 s, and two after a NAT's restart 1.57 and 2.29 s.

## Rules in release 0.5

| failure | how the site learns of it |
|---|---|
| The leader's process ends, or it is replaced | TCP's reset, or a follower's notice, as without datagrams |
| The site is cut off from the leader only | The leader marks it unreachable, and each follower that applies this sends it a `Probe`. The site closes the link if the leader is silent for 2.5 s while TCP retransmits |
| The follower that relays for the site is paused, or the leader behind it | By another follower's `Probe` or notice of a later term. The site asks the leader for a confirmation, and tries another relay if the leader then sends nothing for 10 s |
| The site is cut off from all replicas | By the missing heartbeat, within 12.5 s. If the partition ends sooner, by `CLOSE`, which the leader repeats every 500 ms after its TCP timeout |
| A NAT forgets the site's mappings | Reports continue from a new address, which the leader adopts. It then sends a `Probe`, tests the TLS connection, and sends `CLOSE` if that is dead |
| A firewall forgets only the TCP connection | Reports continue. The site tests its links at its next probe, or when TCP has twice timed out on a write of either end |
| The leader fails after that | By a follower's test request |
| The leader loses power, and no follower can reach the site | By the missing heartbeat, within 12.5 s and a round trip. If a coordinator is back on that port sooner, by its reply to the next report |

The last case is slower than on TLS, where TCP's timeout takes 4 s. Blocking the UDP port restores that. A leader whose
kernel still acknowledges is paused or overloaded, so the site keeps that link and continues on TLS.

At any of these signs the site probes all its links. If TCP retransmits a probe, `ConnectionTester` opens a second connection. When
the peer's kernel answers that one and has still not acknowledged the probe, the link is dead, and is replaced at once.
Its datagrams continue until the new link is open, so the site misses only the round trip and the commit that start a session.

| on Linux | time |
|---|---|
| Sent bytes stay unacknowledged | The connection ends after 4 s |
| A connection is idle | Keepalives start after 120 s at a site, and 900 s at a coordinator. It ends when five in a row, 2 s apart, are lost |
| A replica is unreachable, and the site has no leader | A retry within 0.5 s, and after 20 failures within 2 s |
| The same while the site has a leader | Retries slow down to one in 45 s. Each probe also causes one, and the leader sends a probe when a replica has restarted |
