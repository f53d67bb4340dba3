# A tick of 1.25 s on far links

A report's header and coverage do not depend on the tick, and a longer tick's counts take only a little more, so fewer ticks cost fewer bytes. The default
tick is 1 s above a round trip of 100 ms, because [a failover](failover-by-copies.md#the-tick) must fit into 2 s. `coordinator --long-tick` makes it 1.25 s at any round trip.

`benchmarks/wan SCENARIO --long-tick`, seed 1. IP bytes a second of a site, and the longest delay:

| Scenario | Sites | Default | `--long-tick` |
|---|---|---|---|
| `one` | 30 | 164, 1.61 s | 141, 1.89 s |
| `six` | 24 | 430, 1.83 s | 404, 1.98 s |
| `regional` | 30 | 74, 1.20 s | 60, 1.46 s |
| `drifting` | 30 | 95, 1.21 s | 83, 1.66 s |
| Failovers later than 2 s, of 20 (`leader-killed-often leader-paused-often --only default`) | 50 | 1, 2.17 s | 4, 2.14 s |
| Their median delay | 50 | 1.60 s | 1.86 s |

It saves 6 to 18%, and makes one failover in five late already at 50 sites and with one ranking. `six` comes within 0.02 s of the limit without any fault, and real
processes are slower than simulated ones. So it is off by default.

Not built: sealing at the same real time at all sites, and starting a round before the far sites' reports have arrived. A model said that they win back 0.15 s of
a tick with a round. They do nothing for a failover, which decides the default.
