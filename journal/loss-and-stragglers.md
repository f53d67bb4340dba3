# Loss and stragglers

## Two sites missed a whole tick

In the [profile](where-the-time-goes.md) that happened at a period's closing and at a replica's return, and I first suspected a lost TCP segment, as it does. The cause was the
expectation of a report, which makes the link request a lost one. Any frame ends it. The leader renewed it after most kinds of frame, but not after a probe, and
not after a backup frame during a tick's round trip. A return makes every site probe, and a closing sends backup frames. The next lost report was then found only by the gap before the
following one, and at 1% loss that is four of 400 sites. The simulator showed 2.4 s at each of ten restarts, and 1.57 s at most once every frame renewed the expectation and with the redundancy below.

## Redundancy

A repair costs a round trip, which fits once at 300 ms, and barely twice. At 5% loss a report and its first repair are both lost once in 2,000 reports.

| Option | Verdict |
|---|---|
| Every report twice | Adds 55% and more on clean links. Not built |
| The previous report within the next | A tick too late. Not built |
| **A second copy where the measured loss is about 5% or more** | Chosen. The test needs about 100 datagrams at 5%, and each new leader starts again |
| A second request only after a recent loss | Tried. One of five runs of 100 sites had 2.29 s while its link was being measured |
| **Every first request twice, and a repeated one three times** | Chosen. By calculation it adds 1% of the bytes at 1% loss |

That 2.29 s also showed that a report which arrives after the next tick has begun waited for that tick's reports. It is now proposed at once. Another run had 2.06 s
with two requests, because the second waited for the timeout of a tick, which includes the site's reads. It now waits for the round trip alone.

`benchmarks/wan six-300ms-loss-5 six-loss-10 --only default --seconds 600`, 40 sites, seed 1, before those last three changes:

| Links | Longest delay before, s | After | IP bytes/s a site, before | After |
|---|---|---|---|---|
| 300 ms, 5% loss | 2.28 | 1.57 | 133 | 204 |
| 80 ms, 10% loss | 1.76 | 1.57 | 144 | 186 |

While a link is still being measured, about one first repair in 2,000 failed, which took 1.95 to 2.03 s. The first request is now three datagrams if the link has had another loss in about the
last 40. With 100 sites at 300 ms and 5% loss for 220 s, k = 20, such a delay occurred in 4 of 16 seeds before, and in 1 of 32 after, at 134.0 against 136.6 bytes/s.

Copies are sent back to back, so they do not help against bursts. Bulk frames still depend on TCP.

## A site that was unreachable for 10 s

One simulator seed in 12,000 left a site reporting to a leader that had restarted. Its trace shows that the site got neither that process's reset nor any follower's notice, so a
black hole must have taken all three connections. Only the missing heartbeat was left, after 12.5 s. A real coordinator answers a datagram of an unknown link with a test request, and the
simulator did not. It does now, and `DroppedConnectionTest` has the case.
