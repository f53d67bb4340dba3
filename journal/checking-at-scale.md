# Checking every version of a large run

## Problem

Each published version must be compared with the true top-k at its own watermarks, keys outside the ranking included.
A full-scale run has over 70 billion events on 50 machines, and a few thousand versions.

## Options

| Option | Verdict |
|---|---|
| Each machine replays its own sites and writes partial counts for each version; a merge sums them | Not built. Keys outside the ranking need either all 5 million counts for each version, or thresholds and a second round when those are inconclusive. That is a distributed top-k protocol inside the checker, and as easy to get wrong as the product. |
| Every machine also reads the answers, to measure delay on one clock | Not built. An answer for 400 sites is over 40 kB, so the readers would fill the capped links under test, and spoil the interface counters. |
| Machines record only positions and times; one process generates all streams again and counts every event | Chosen. It is the same code as a run on one machine, and a history is a few bytes a batch. |

The price of the choice is that delays compare two machines' clocks, and that the check uses one machine's cores.

## The oracle

Counts are kept between versions, so each event is counted once. Scanning 5 million counts in each thread's array for
each version would cost more than the counting. Instead each thread lists the keys that reach a threshold in its array;
a key in no list has a total below threads x threshold, which is kept under half of the k-th count. A test compares this
with a hash map and a sort, with watermarks moving in both directions.

| Threads; 400 streams with drift and a flash crowd, 5 million keys | Million events/s |
|---|---|
| 1 | 36 |
| 4 | 116 |
| 8 | 203 |
| 24 | 415 |

These are single runs on a 32-core AMD EPYC VM that was running other work (load average 10 for the first two rows, 70
for the others). Generation is about 9 ns of the 28 ns that an event takes; the rest is the cache miss on a 40 MB array.
I expected transparent huge pages to help, but measured 24 and 97 million with them, so they stay off.

I also kept the low byte of each count in an array of its own (5 MB), with a carry into the large one. In three
alternating pairs it gave 243 to 315 (8 threads), 337 to 237 and 370 to 395 million events/s (16 threads): no gain that
this machine could show, for a harder invariant in the one class that must be beyond doubt. It was not kept.
Partitioning events by key before counting was not tried.

## What the readers must not do

The Java reader discards a version older than one that it has seen, which is right for users and would hide a violation
of P3. The polling readers therefore make plain requests. The start of a streamed event is only known to be after the
subscription, so streams cannot prove an answer stale or old; they give the delay, and the polls give the proofs.

## Defects of the checker that real runs showed

- A run that stayed blocked reported a delay of 0, since only counted events had a delay.
- The longest gap between answers included the idle time before the first event.

## The full-scale check

From the table above I expected under 5 minutes for 113 billion events. It took 9 min 13 s and 68 CPU-minutes, so 28
threads used 7 cores on average.

I suspected the machine's other work, the threads' wait for each other at every version, and the one thread that parses
the histories. Stack samples of the main thread showed none of them first: over half were in loops over the candidate
sets. At the first version the threshold is 1, so each set holds every key that has occurred. Its table never shrank
afterwards, and one thread scanned all of them twice for every version, so more threads made it worse. Now the sets are
trimmed, and the files are parsed while the oracle counts.

| First 5 minutes of that run (25 billion events), 16 threads, load average 24 to 34 | Time | Cores used |
|---|---|---|
| Before | 134 s | 7.2 |
| After, with the same report | 65 s | 13.0 |

At 4,000 sites the main thread instead spent its time in one `TreeMap` of watermark arrivals for each site, which is now
a pair of arrays. What remains there is the alias table that each drifting site rebuilds every second.

## Size of the histories

Files are copied from 50 machines, and an acknowledgement as a JSON object took 23 bytes after gzip. Measured on one
real file of 101,000 acknowledgements, with a flush every second:

| Encoding of site, time, event count and latency, as differences | Bytes |
|---|---|
| Varints, in rows | 5.1 |
| Varints, in columns | 4.3 |
| JSON arrays, in columns | 4.6 |
| JSON arrays, in rows | 5.1 |

I expected a binary format to win clearly. It does not, so the rows are JSON: the file stays readable with `zcat`, and
entries keep their order. The body size moved to the traffic sample of each second, and latency is rounded up to 0.1 ms.
Answers stay plain JSON; at 4,000 sites they take 32 MB for 720 versions.
