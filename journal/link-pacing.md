# Pacing a link by the packet

## Problem

In the first full-scale run, 300 keys of a flash crowd crossed the border at all 400 sites in the same tick. Each site
sent about 7 kB, which takes 0.22 s at 256 kbit/s. Yet some reports took over 2 s, and the delay reached 3.3 s. The
simulator showed nothing, because its links queue without limit. Only the sites with long round trips were late, which
pointed to TCP's loss recovery rather than to bandwidth.

## Experiment

No edgetopk code: 25 machines with 8 TCP connections each, a shared cap of 8 x 256 kbit/s a machine, 300 ms round trips and
an MTU of 1,500. All 200 connections send at the same moment. Cells are seconds until the last byte arrives, as median
and maximum. An empty message takes 0.22 s.

| Sender | BBR | With `SO_MAX_PACING_RATE`, BBR | The same, CUBIC |
|---|---|---|---|
| 7 kB, and 3 kB after 0.3 s, on a fresh connection | max 2.73 | 1.25, 2.72 | 1.23, 2.79 |
| The same, later | 1.15, 1.51 | 0.65, 0.99 | 0.65, 1.65 |
| 13 kB at once | 2.08, 2.41 | 0.64, 0.73 | 0.80, 2.35 |
| 2.7 kB every 100 ms, four times | 0.95, 1.09 | 0.59, 1.48 | 0.89, 1.95 |
| 1.3 kB every 50 ms, eight times | 0.59, 0.65 | 0.59, 0.66 | 0.59, 0.73 |
| The same, 3 s after the 13 kB | 0.60, 1.42 | 0.59, 0.65 | 0.65, 0.94 |

The link's queue holds little more than one packet a site. The token bucket in `LinkPacer` kept the mean rate, but handed
TCP half a second of data at once.

## Options

| Option | Verdict |
|---|---|
| The kernel's pacing, one socket option | My first choice, and wrong. Linux does not pace a connection's first ten segments, and CUBIC still lost packets. |
| Reports of one packet, 20 a second | Each report checks every entry at the site and has a fixed cost at the leader. It does nothing for plans. Not built. |
| Raise the border, and trickle the keys over many ticks | Saves nothing when the proof needs the keys, and wider borders make the planner watch more keys. Not built. |
| Write 1,360 bytes at a time below TLS, in both directions | Chosen: `WritePacer`. It adds no byte, and a message below one packet is not delayed. |

With it, the same crossing on 400 real sites was published within 1.75 s of the previous cut.

## A mistake in the test network

The next stall, 5 s, was two sites whose plan went unacknowledged until TCP's 4 s timeout, with 1,131 lost
retransmissions at the leader. I had set the cap on what each machine sends to a region. That also limited the *leader*
to 2 Mbit/s for a whole region of 160 sites, or 13 kbit/s each. The first full-scale run had the same mistake, so its
cold start of 6.4 s was measured with far slower downlinks than it stated. The cap now applies to each site machine.

It does show a requirement: the leader sends a plan to all sites at once, so its own uplink must carry their sum.
