# Warming up the leader's code

A follower has never opened a session or planned, and a new coordinator has run nothing. Compiling took half of the leader's CPU at a start, and 0.6 core in a failover
([where the time goes](where-the-time-goes.md)). A class archive loads classes, but compiles none.

| Option | Verdict |
|---|---|
| Followers plan too, and discard the result | Costs a third more on every follower for ever, and covers neither sessions nor a start. Not built |
| Replay recorded inputs | The recording must be made again with every change of the protocol. Not built |
| **Run a small cluster in memory** | Chosen: 32 sites, two rankings, a start and seven failovers, with the real classes of both ends and of the links |

It starts with a replica's 16th site link, because a small cluster's cold code costs less than the warm-up, and most tests have few sites.

The inputs of the successor in `benchmarks/wan leader-killed` (200 sites, six rankings, 334,000 entries) were recorded, and replayed on one thread of a new JVM, which first
followed the log for 17 s. CPU time of that thread in ms, three alternating runs on a busy machine:

| | Without | With |
|---|---|---|
| From the suspicion until 0.45 s later: copies and sessions | 266, 286, 188 | 82, 67, 46 |
| Until 2 s later: also the first reports and plans | 1,005, 997, 975 | 557, 584, 406 |
| The warm-up itself | | 2,875, 2,741, 3,481 |

Ratis's own code for leading stays cold. The gain at a start from empty was not measured. If thousands of sites connect at once, the warm-up competes with their handshakes,
and took 5 to 6 s.
