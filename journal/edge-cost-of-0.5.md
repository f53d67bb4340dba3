# The edge's cost in 0.5

## Problem

The edge must not be slower than in 0.4.0 (2d298932), and it was. `benchmarks/edge --seed 6101 --warm-up 35 --seconds 20` ran six times for each version, side by side on five cores each of an
otherwise idle AMD EPYC VM. The parts are from `/proc/PID/task/*/schedstat`, over the same interval. All figures are thousandths of a core.

| | 0.4.0 | da3b0ddb |
|---|---|---|
| `ship` and site | 283, 248, 248, 307, 328, 262 | 329, 287, 289, 353, 360, 316 |
| `ship`: optimizing compiler | 7 to 10 | 20 to 30 |
| `ship`: its own threads | 59 to 73 | 64 to 77 |
| Site: optimizing compiler | 35 to 66 | 49 to 92 |
| Site: HTTP thread | 22 to 27 | 27 to 35 |
| Site: collector | Up to 4 | Up to 4 |

**Wrong guesses:** G1, and the syncs that count every line once. The table of files costs more than the old state file, but the old shipper also wrote a copy of each batch, and the two cancel.

A profile showed the site parsing on its HTTP thread, which it does only for small bodies. The new shipper waited until a full batch of 4 MiB had been written, found more than that, and sent the rest
at once, because it reports a log as complete only after a batch that was not full. By arithmetic that is 13 requests a second, against 8 in 0.4.0, which left the rest for the next batch.
Code that runs once a request then also reaches the optimizing compiler sooner, and a third of that compiler's time in `ship` went to `Path.toUri`, which Jackson called twice for each batch.

## Each change alone

Three runs each, side by side in the same way. Each row has the kept changes above it.

| Version | `ship` | Its optimizing compiler | Site | Kept |
|---|---|---|---|---|
| 0.4.0 | 75, 72, 78 | 8, 7, 8 | 238, 172, 196 | |
| 159df93d: a batch is sent when its growth predicts that it is 7/8 full | 93, 87, 91 | 25, 22, 25 | 193, 168, 178 | Yes |
| 5a880a79: the URI, the checkpoints' file name and the format's query are computed once | 88, 79, 87 | 18, 16, 18 | 184, 178, 189 | Yes |
| `ship` with `-XX:InlineSmallCode=1000` | 78, 75, 78 | 13, 12, 12 | | Yes |
| `ship` also with `-XX:FreqInlineSize=50` | 75, 74, 74 | 9, 8, 8 | | No: its effect on Kafka's client and on TLS was not measured |
| The site without inlining of `io.netty.channel` | | | 196, 178, 178 | No: no gain, and batches of 10 took 7 to 21% more |
| The site with `-XX:FreqInlineSize=120` | | | 172, 164, 166 | No, see below |

The first change helps the site and not `ship`: in the first table the site was above 0.4.0 in all six pairs, by 8 to 33. The median age of the oldest unsaved line fell from about 90 ms to 76, against 110 in 0.4.0.
Leaving the rest for the next batch, as 0.4.0 did, was not built: a busy log would always have a rest, and would need another proof that it is complete up to some time.

**`FreqInlineSize=120` would win this benchmark, and lose afterwards.** It saves 2 CPU-seconds of compilation once. But the parsing thread takes 47 to 50 in place of 43 to 49, which uses that up in about ten
minutes, and a saturated site took 1.10 to 1.15 million NDJSON events a CPU-second in place of 1.13 to 1.23.

These were tried on da3b0ddb, in the runs of the first table, where `ship` took 90 to 113 and the site 192 to 247:

| Option | Result | Verdict |
|---|---|---|
| The site with the options of 0.4.0, and so the serial collector | 185, 170, 190, 239, 235, 216 | About 10 less, mostly in the compiler. It brings back [pauses of 0.1 to 0.3 s](acknowledgement-pauses.md) |
| G1 without refinement threads | 198, 195, 193, 233, 236, 204 | They took under 2 before |
| `ship` with only the first compiler tier | 89, 85, 89, 110, 111, 93 | Its own threads take a third more, for good |
| `ship` with thresholds of the second tier ten times as high | 81, 82, 82, 103, 101, 91 | It only moves the work out of the measured interval |

## Six rankings

With `--single-use-share 0.1 --cdn`, before the option for `ship`:

| | 0.4.0 | 5a880a79 | And 319b1237: a log's time is parsed once for all lines of a second |
|---|---|---|---|
| `ship` and site | 384, 412, 373 | 442, 453, 417 | 438, 438, 426 |
| Site | 313, 340, 305 | 360, 369, 340 | 351, 354, 347 |
| Parsing thread | 109, 115, 108 | 131, 128, 111 | 113, 105, 100 |
| Writer | 110, 118, 108 | 125, 120, 111 | 124, 120, 111 |
| Optimizing compiler | 29, 35, 34 | 34, 52, 44 | 41, 35, 47 |
| Readers of cuts | 14, 15, 15 | 20, 20, 19 | 20, 21, 20 |
| Merges and the index of locators | 9, 10, 12 | 12, 11, 17 | 13, 13, 20 |
| Collector | 5, 4, 5 | 13, 7, 12 | 9, 18, 18 |

In these runs the site was about a tenth dearer, and no part had most of that. The final runs below did not repeat it. The collector's share is the price of short pauses. The site allocates 50 MB/s, of which the growth of a
batch's columns is two fifths. Sizing them from the body's length is the next step, and needs a change of the requests' memory accounting.

## Result

0a2d1851 against 0.4.0, in six pairs that each ran side by side on six cores a cluster. Every ranking was exact.

| `ship` and site | 0.4.0 | Median | 0a2d1851 | Median |
|---|---|---|---|---|
| `default` | 243, 290, 270, 233, 280, 266 | 268 | 284, 281, 281, 249, 307, 285 | 283 |
| Of which `ship` | 73, 78, 76, 72, 83, 79 | 77 | 81, 83, 81, 76, 89, 83 | 82 |
| `default`, without the optimizing compilers | 212, 225, 217, 202, 224, 223 | 220 | 210, 228, 213, 195, 239, 214 | 214 |
| `default`, one more cluster that alternated between the versions | 267, 279, 280 | 279 | 309, 258, 282 | 282 |
| Six rankings | 428, 504, 472, 408, 779, 455 | 464 | 438, 497, 467, 411, 511, 439 | 453 |

In the run with 779, the store's background threads took 287.

**In a shipper's first minute, `default` still costs 5% more than in 0.4.0,** down from 18%. The median lies within the range of 0.4.0, but five of the six pairs have the same sign.
The difference is the work of the optimizing compilers, which should end. No later interval was measured.
