# The demo on two cores

The demo runs seven JVMs. Pinned to 2 cores of a busy 32-core AMD EPYC VM, a 30 s demo took 88 s, and its first 15 s
showed a blocked or degraded ranking. The load is only 60,000 to 96,000 events/s, so I suspected the compilers.

| `taskset -c A,B bin/edgetopk demo --duration 30s` | CPU-seconds | Wall time, s | Delay max, s |
|---|---|---|---|
| Tiered compilation | 81, 89 | 54, 103 | 2.9, 11.8 |
| `-XX:TieredStopAtLevel=1` in every JVM | 57, 51 | 71, 44 | 5.8, 1.6 |

The two variants ran at once on separate pairs of cores, and then swapped. One pair was much busier with other work than
the other, which decides wall time and delay: compare 54 with 44, and 103 with 71. The demo now uses only the first
compiler. `cluster` does not, because it is also used for measurements.
