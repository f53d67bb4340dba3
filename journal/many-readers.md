# Many readers of large answers

## Problem

At 4,000 sites an answer has 465 kB, and there are up to two a second. For 1,000 streams that is 7 Gbit/s. Reading the code
showed two more faults:

- TLS and the socket copy each body to direct memory at once. A stream could queue 2 MiB, so 4,096 stalled readers could take
  8 GiB from a limit that the site links and Raft share.
- The first reader of a version encoded it on the thread that completed the read, which can be the one that applies entries.

## Options

| Option | Outcome |
|---|---|
| Netty's compressor on each connection | Not built: zlib takes 5.6 ms for one answer, so 11 cores for 2,000 events/s |
| One gzip member for each event | Not built: it needs every client to read past the first member |
| Deflate each event once, without history, and frame the blocks for each stream | Chosen. A stream pays only for its CRC. Chromium and `GZIPInputStream` read it |
| Level 1 instead of 6 | 2.7 ms instead of 5.6, but 58 kB instead of 50. Bandwidth is the limit, so level 6 stays |

A large body now goes to TLS 64 kB at a time. In `EventStreamTest`, a stalled reader of a 48 MiB event held 50 MB of direct
memory without that. A stream keeps only its latest unsent event, since a version supersedes the earlier ones.

`GZIPInputStream.available` returns 1 until the end, so an `InputStreamReader` on it waits for a full buffer. The first test
hung on that.

## Measurements

`benchmarks/coordinator --https-token TOKEN [--gzip]`, one run a row, on a shared 32-core VM with a load average of 17 to 49.
All readers are on the leader. Stream latency runs from the leader's stamp, so it includes the commit and the verification.

| Sites | Load | gzip | Cores | MB/s | p50, ms | p99, ms | Longest gap between fresh answers, s |
|---|---|---|---|---|---|---|---|
| 4,000 | 20 reads/s | | 0.82 to 1.16 | | | | 0.92 to 1.08 |
| 4,000 | 1,000 streams | no | 2.59 | 907 | 235 | 374 | 1.07 |
| 4,000 | 1,000 streams | yes | 1.40 | 104 | 191 | 306 | 1.19 |
| 4,000 | 10,000 reads/s | yes | 2.68 | 519 | 5.4 | 29 | 1.05 |
| 400 | 10,000 reads/s | no | 1.82 | 578 | 9.4 | 39 | 1.38 |
| 400 | the same, repeated | no | 1.64 | 579 | 7.4 | 34 | 1.42 |

The last two rows miss the target of 30 ms. A third of the HTTP threads' time is `writev`, and a third is TLS.

At a load average of 69, the same load reached only 7,000 to 8,000 reads/s, and the modelled sites, which share a process
with the readers, went stale for 20 s. In one run at 4,000 sites and a load average of 65 the checker stopped: a stale site's
watermark was not among the six cuts that the model keeps.

## Reads beside streams

A broadcast queued 1,000 writes of 62 kB on the four I/O threads at once, and every read waited behind them. It now goes to 32
streams at a time. `benchmarks/coordinator --seconds 8 reads_and_streams,reads_and_streams`: 10,000 plain reads a second and 1,000
streams on the leader, 400 sites, the builds alternately at a load average of 39 to 79.

| Broadcast | Read p99 in the second phase, ms | Stream p99 in it, ms | Read p99 in the first phase, ms |
|---|---|---|---|
| All at once | 30, 40, 52 | 122, 125, 143 | 227, 268, 372 |
| 32 at a time | 17, 18, 22 | 169, 201, 248 | 486, 262, 447 |

Streams pay 50 to 100 ms for it. The first phase opens the streams and raises the rate fivefold on a young JVM, and is no better.

## Readers that share nothing

One pending write for each connection bounds the memory only if readers share their bodies. Each scrape of `/metrics/rankings`,
and each `limit`, has its own. With k = 10,000, 200 stalled scrapes or 1,000 streams ended a coordinator with `OutOfMemoryError`.

| Option | Outcome |
|---|---|
| Share more: cache the scrape, and slice one encoding for all limits | Not built. It bounds nothing: stalled readers still hold a version each, and gzip cannot be sliced |
| Answer 503 above a limit | Not built: stalled readers would then lock out the others |
| One budget for the server, which closes the slowest | Dropped on paper. A close on another I/O thread waits behind that thread's queued requests, and each of those builds a response first |
| **One budget for each I/O thread** | Chosen. The close is immediate, and needs no lock. A body that readers share counts once on each thread |

A write that the socket takes at once never enters the budget. A pending one is also charged the 128 KiB that its connection can
hold in direct memory. The cached encodings of a version are soft references, since 16 versions of 64 rankings can have nine each.

## Large scrapes

The bound on pending responses did not cover a scrape while it was built. With 20 MB of text on each of four I/O threads, the growing
buffers exhausted a heap of 512 MB in both runs of `StalledReadersIT`. The text is now formatted twice, first to measure it, and a scrape
that is too large for the heap is refused.
