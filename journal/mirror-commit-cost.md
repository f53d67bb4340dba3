# What a mirrored commit costs

The site sends a frame before its own sync, so the syncs overlap, and starts the next group when a mirror has answered.
`benchmarks/mirrors` measures it with 5 million keys and one shared disk.

| Finding | Figures with one mirror |
|---|---|
| The mirror sealed its counts after every frame, which scans the whole table. It now seals only at snapshots | The mirror used 0.76 core at 200,000 events/s (one run, busy machine), and then 0.09 to 0.12 (idle machine) |
| Wrong guess: that the site waited mainly for the mirror to apply a frame. The mirror now acknowledges before it applies | No measurable gain in three alternating runs: 2.43, 2.85, 2.47 million events/s before and 2.61, 2.74, 2.36 after; p50 at 200,000 events/s 2.2, 1.7, 1.9 ms before and 2.1, 1.7, 2.0 after. It stays because it is a few lines and takes unneeded work out of the wait |

A mirror adds about 0.9 ms to the median ack, and lowers the saturated rate from 3.8 to 2.6 million events/s. The shared disk
and the four thread wake-ups of a round trip are the likely causes; they were not measured apart.

Not built: appending the next group while the previous one waits. The store allows one unapplied group, and the saturated rate
is eight times a site's peak of 320,000 events/s.

When no mirror answers for 2 s, the written group cannot be withdrawn, because a mirror may have it. Holding its requests open
would avoid an unknown outcome, but producers would time out and be in the same position, so they get 503 `outcome_unknown`.
