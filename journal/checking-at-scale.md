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

## The tools for several machines in release 0.5

- A history file is gzip-compressed JSON lines. It holds positions and times but no events: `check` generates the
  streams again and counts every event, on all cores: 5 to 10 million events a second for each core and ranking of `cdn --records`.
  `--ranking NAME` divides that work among machines.
  A feeder's file grows with its batches, so a longer `--batch-interval` shrinks it.
- Delays compare the clocks of two machines. Synchronize them, and give the remaining error as `--clock-skew`; the
  checks of P3 and P4 allow for it.
- If a feeder dies with its machine, start it again with `--resume` and a new history file, and check both files. Keep
  the files on a disk that survives the fault.

| Action | Effect |
|---|---|
| `kill-in-round setup 1 /logs` | On the leader's machine, here that of `c1`: kills it when it starts its next resolution round. Needs curl 7.84 or later |
| `sample setup /logs` | Every 5 s, prints the Unix time, and the summed CPU seconds and resident MB of the machine's nodes |

To see where the time goes, run `benchmarks/load/sample-threads` beside the nodes of every machine. `benchmarks/load/summarize-phases` then gives, for each phase that you
name, the sites' delays, and how long they and the leader were computing, waiting for a core, on disk and sending. With `--log-level debug` a coordinator logs each entry and each slow step.
Limit the bandwidth of the sites' machines only: a limit on a coordinator's drops its bursts to all sites.

A modelled site with six rankings takes 2.4 ms of CPU time a tick, once compiled, and its check about 7 MB of memory.

`benchmarks/replay` measures what every replica does with the log, without Raft and links. It records a WAN scenario, applies its log in one
process with each site copied `--copies` times, and checks every proof. It prints CPU time and allocated bytes for each entry of a certificate, memory, and a snapshot's cost.

```sh
benchmarks/replay --sites 100 --warm-up 40 --seconds 40 --measured-seconds 40 --copies 40 --log six.log   # Reuses six.log, which only this build can read
```

| Reads | Latency | Failure |
|---|---|---|
| Requests | From the scheduled time to the last byte, so a stall counts for every request that it delays | A scheduled request without an answer 5 s after the end. It is not repeated |
| Streams | From the leader's timestamp, which a version is, to the last byte. It includes the difference between the two clocks | A stream that ends, cannot be opened, or lacks the last version 5 s after the end |

Each request, and the first event of each stream, must return a version at least as new as any that was received before
it began. A stream's versions must increase. After a failure, a connection moves to the next URL. The exit code is 1
after any failure or violation, so also after a change of leader, which ends the streams.

Only the version of an answer is parsed; `read` and `check` check the content. Answers are requested with
gzip, unless `--no-gzip` is given.
