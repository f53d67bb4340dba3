# A cold site

## Problem

In the first 10 s of traffic, acknowledgements had a p99 of 0.4 to 0.5 s. `benchmarks/site --rows 6 --row-seconds 1 --idle 3` showed that nearly all of it is the first 1.5 s.
The first batches load their classes and the zstd library, and run in the interpreter, and 0.3 s of backlog builds up. The first compiler's code already sustains 200,000 events/s.

## Options

One run each, on four cores of a machine at a load of 40 to 55.

| Option | Longest acknowledgement in second 1; 2 | Verdict |
|---|---|---|
| None | 411 ms; 275 ms, and 263; 18 in another run | |
| Four compiler threads in place of two | 407; 206 | No gain: the second compiler is not what is missing |
| **60,000 synthetic events through HTTP, the parsers, a store in memory and its cuts** | 71; 53 | Built |
| Enough events for the second compiler | | Not built. It takes 10 to 15 CPU-seconds in each process, and would compile for formats that the site may never see |

The first answer came within 1.0 s in all of them.

The warm-up starts when the site has accepted events for 0.5 s and has had none, and ends with the first real batch. So it delays no recovery, and a site that restarts under traffic,
or gets it at once, is as cold as before. Its requests pass an embedded channel, because a second listening port would be open to other users of the machine.
