# A cold site

## Problem

In the first 10 s of traffic, acknowledgements had a p99 of 0.4 to 0.5 s. `benchmarks/site --rows 6 --row-seconds 1 --idle 3` showed that nearly all of it is the first 1.5 s.
The first batches load their classes and the zstd library, and run in the interpreter, and 0.3 s of backlog builds up. The first compiler's code already sustains 200,000 events/s.

## Options

One run each, on four cores of a busy machine.

| Option | Load | Longest acknowledgement in second 1; 2, ms | CPU time of the first two reads, ms | Verdict |
|---|---|---|---|---|
| None | 55 | 411; 275 | | |
| Four compiler threads in place of two | 55 | 407; 206 | | No gain: the second compiler is not what is missing |
| 60,000 synthetic events through HTTP, the parsers, a store in memory and its cuts, with a window and a condition | 40 | 71; 53 | | Replaced, see below |
| None | 150 | 669; 732 | 93, 82 | |
| 3,000 such events, for the site's own projections | 150 | 242; 112 | 55, 82 | |
| **The same, and `ProtocolWarmUp` with two sites** | 150 | 161; 98 | 44, 25 | Built |

The first answer came within 1.0 s in all of them, with one site and a coordinator on the same machine.

**The larger warm-up made the site dearer for good.** It passed the threshold of the optimizing compiler, which then compiled the parser for the synthetic mix of formats and rankings. A real
combined log took 176 ns a line in place of 159, and 125 in the store in place of 113. With 3,000 events the two are equal.

The warm-up starts when the site has accepted events for 0.5 s and has had none, and ends with the first real batch. So it delays no recovery, and a site that restarts under traffic,
or gets it at once, is as cold as before. Its requests pass an embedded channel, because a second listening port would be open to other users of the machine.
