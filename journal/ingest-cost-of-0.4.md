# What the fixes of 0.4 cost on the ingest path

Many fixes touch a batch's way to the disk: the start gate, a second sync, memory accounting, and stricter parsers. Most were not timed alone, so this is their sum.

0.3.0 (5f2a227) and 5138d675 ran alternately, three times each, on an otherwise idle machine of 32 cores:
`benchmarks/ingest --seed 9701 --warmup 14 --seconds 10 keys:4000:8,combined:4000:8,shipper:4000:8`. Every run's recount was exact.

| Million events per CPU-second | 0.3.0 | With the fixes |
|---|---|---|
| `keys:4000:8` | 3.06, 2.57, 2.79 | 2.27, 2.73, 2.82 |
| `combined:4000:8` | 1.47, 1.69, 1.40 | 1.42, 1.58, 1.83 |
| `shipper:4000:8` | 0.63, 0.66, 0.61 | 0.57, 0.62, 0.65 |

Each median lies within the range of 0.3.0, so these runs show no cost in CPU time. In the first run with the fixes the machine waited 15 s for its host's CPUs, and under 1 s in the others.

One figure differs in every run: `shipper` writes 8.0 to 8.1 bytes an event, up from 7.0. Its cause was not isolated.
Small batches do pay for the second sync: see [bugs/damaged-last-frame-is-cut-off.md](bugs/damaged-last-frame-is-cut-off.md).
