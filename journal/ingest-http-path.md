# The HTTP and parsing path of ingest

## Problem

The budget for 3 million events per CPU-second is 333 ns an event for the whole process. At `baseline` the HTTP thread
and the garbage collector alone took 240 ns for a plain key, and 1,130 ns for an access-log line.

## Changes, each against the commit before it

`benchmarks/ingest --keys 100000 --seconds 5 --warmup 7 FORM:4000:8`, versions alternated, three runs each, on a shared
32-core AMD EPYC VM at a load average of 35 to 70. Cells are the range of CPU ns per event.

| Change | Form | HTTP thread | Collector |
|---|---|---|---|
| 4434f09 Search eight bytes at a time; decode only a key's non-ASCII span | keys | 193-199 to 128-138 | unchanged |
| | combined | 481-494 to 331-348 | unchanged |
| e0cc21e Pool body buffers | keys | unchanged | 39-44 to 6 |
| | combined | 331-348 to 286-322 | 565-655 to 109-132 |
| 82054a7 Write extracted keys over the parsed body | combined | unchanged | 109-132 to 6-10 |
| b250c24 One Jackson parser for all NDJSON lines | ndjson | 599-684 to 544-570 | 100-111 to 32-35 |
| 9972dc0 Scan an ASCII line once, not twice | keys | 119-123 to 102-115 | unchanged |

The collector was a surprise. A body lives until its sync ends, so with an 8 MB young generation it was copied,
promoted and then freed by a full collection.

What is left of a plain key's 113 ns, by a profile before the last change: about a quarter is the kernel's receive path,
a third is splitting and validation, and the rest is one copy, the body's fingerprint and Netty.

## What did not work, and wrong guesses

- **Netty's leak detector** showed in the profile of one-event requests. Turning it off gave 42-44 µs a request against
  36-41 µs: no gain, so it stays on.
- **Bit masks for line feeds, and one UTF-8 check of the whole body** (84b27e1, removed by 3ab4398). Splitting and
  validation were 14% of a saturated site, and I blamed mispredicted branches and expected to save 35 ns. The HTTP thread
  went from 104-110 to 93-104 ns, in three alternating runs on an idle VM. That is 2% of the site, for two more classes.
- **Two hardware CRCs as the body's fingerprint** (2a7912c) fell from 2-4% of a profile to 0.6%. Together with the bit
  masks the HTTP thread gained 7 ns, so its own gain is not shown. It was kept, and was not timed alone.
- **One-event requests** cost the HTTP thread 38 µs, two thirds of it in the kernel, mostly in waking the loopback
  client. Nothing was changed; batching is the remedy.
- **A p99 of 260 ms at 200,000 events/s** looked like garbage collection. Timing the writer's steps showed the protocol
  instead: the benchmark began with every key once, a tie of 5 million keys, and the site kept resolving that cut. With
  skewed events first, p99 was 6 ms.
- **A custom JSON scanner** was not tried. Jackson is most of the 560 ns of an NDJSON record, but a second JSON parser is
  not worth owning.
- **A delay before each commit** was not tried. At 200,000 events/s in batches of 1,000, the writer's kernel time, mostly
  for syncs, was 28% of the process. Halving the syncs needs a 10 ms delay, which is the whole latency target.

## Large and invalid bodies

Posting concurrent 32 MiB bodies to one site found three faults:

| Body | Before | Fix | After |
|---|---|---|---|
| NDJSON lines that are not objects | 97 s on the I/O thread for two bodies, one exception a line | Check the braces first | 0.9 s |
| NDJSON objects with syntax errors | 60 s | At most 50,000 a body | 0.7 s |
| A million distinct sources | 500 MB more resident memory | At most 1,024 a body | Refused in 0.2 s |

The first memory limit admitted an oversized request only when it was alone, so steady small requests could starve it.
Now one request at a time may exceed the limit. The worst valid body, 16 million one-byte keys, takes an empty site to
430 MB resident; with `-Xmx192m` it gets 413 and the site keeps running.

That body was still outside `--memory-limit`. Keeping no slice for each event would have fixed it alone, but 6.7 million
distinct 4-byte keys also add 250 MB to the table in one step. A limit on events bounds both. Peak resident MB of an
empty site (100 when idle) after three posts of each body:

| Body | Before | With the limit |
|---|---|---|
| 16 million one-byte keys | 420 | 173, refused |
| 6.7 million distinct 4-byte keys | 623, with a table of 250 | refused |
| 1 million distinct 32-byte keys | 303, with a table of 67 | 270 to 299 |
| 250,000 keys with non-adjacent source offsets | 249, with a table of 33 | 256 |

## Silently dropped links

In a network namespace, the link to the leader was routed to a black hole. `TCP_USER_TIMEOUT` closed it after 5 s, and
the site was reporting again 0.3 s later. Idle links to followers send a TCP keepalive every 120 s; these packets are not
in the socket-level counters.
