# Recovery from a loss of power

## Problem

In release 0.2 the answers were live 10 to 44 s after power returned to all sites, and 29 s after it returned to all coordinators.
The target is 5 s. A site had not synced its certificate journal, so it lacked the committed certificate and sent every key of every
ranking again. A restarted coordinator ignored the datagrams of links that it did not know, so sites waited for a missing heartbeat.

## Changes

- The journal is synced in the background, so that no report waits for the disk.
- A coordinator answers a datagram of an unknown link with one byte, and the site then [tests its links](dead-links.md).
- A replica loads its libraries side by side, and takes a snapshot after 250 ms of applied entries instead of 2 s.

## Results

`benchmarks/failover --sites 4 --settle 14`: six rankings, no added latency, no class archive, 8 cores of an AMD EPYC VM whose
other 24 ran three more such clusters. Each change was reverted alone, and the builds ran alternately, three times. Times are in
seconds. No run that reached its end had a wrong answer; one run without the link changes timed out before it printed that count.

| Change | Time | Without | With |
|---|---|---|---|
| Synced journal | All sites listen, to live | 2.5, 3.1, 3.1, 3.3, 3.5, 3.9 | 0.8, 0.8, 1.2, 1.3, 1.7, 4.2 |
| | Their start, to live | 6.4, 6.6, 6.6, 6.8, 7.1, 8.5 | 4.3, 4.8, 5.6, 6.4, 7.6, 8.8 |
| Link changes | The start of all coordinators, to live | 5.9, 6.3, 7.0 | 5.3, 6.8, 7.0 |
| A replica's start | The same | 5.4, 7.1, 7.8 | 5.9, 6.0, 6.2 |
| | The start of one replica, to its first read | 3.5, 4.2, 4.9, 4.9, 5.3, 5.9 | 2.9, 4.1, 4.2, 4.4, 4.7, 5.2 |

The synced journal's 4.2, 7.6 and 8.8 s are from one run, in which the VM waited 181 CPU-seconds for its host. The link changes gain nothing
measurable here: after 5 s without power and a start of 4 s, the heartbeat is overdue anyway. The gain of the replica's start is inside
the spread. What remains is mostly the JVM's start, 3.4 s or more until a node listens, of which most is class loading.
