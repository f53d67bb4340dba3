# The cost of parsing records at the site

## Problem

The site now parses every line and projects it to each ranking. The targets, in million events per CPU-second of a
saturated site, were 4.7 for keys, 2 for NDJSON, 2 for gzip and 2.5 with a new connection for each batch.

## The parser alone

One thread, a body of 4,000 lines in cache, the best of 14 samples, on a shared 32-core AMD EPYC VM at a load average of
about 25. Runs differed by up to 1.7 times, so these are the lowest values.

| Form | Bytes a line | ns a line |
|---|---|---|
| Keys | 65 | 24 |
| Combined, key only | 206 | 100 |
| Combined, with time, client, path, status and bytes | 206 | 182 |
| NDJSON with three fields | 118 | 236 |
| Jackson alone on that NDJSON, extracting nothing | 118 | 157 |

Searches for line feeds and quotes are half of a combined line's time. Java 17 has no vector API outside incubation, so
they go eight bytes at a time.

## The whole site

`benchmarks/ingest --seconds 5 --warmup 7`, 5 million keys, fsync on, on an idle 32-core AMD EPYC VM, alternating, three
runs each. Commit 02557bf is before the two changes in the next table. The in-memory roofline was 8.5 to 9.1 million.

| Scenario | d948698: million/CPU-s | HTTP thread, ns | 02557bf: million/CPU-s | HTTP thread, ns |
|---|---|---|---|---|
| `keys:4000:8` | 2.32-2.61 | 119-128 | 1.72-1.84 | 149-156 |
| `reconnect:2000:1` | 0.84-1.34 | 249-265 | 1.02-1.20 | 282-328 |
| `gzip:4000:8` | 1.30-1.35 | 427-457 | 1.17-1.42 | 410-484 |
| `zstd:4000:8` | | | 1.68-1.95 | 214-245 |
| `ndjson:4000:8` | 0.92-1.04 | 594-707 | 0.90-1.03 | 651-680 |
| `combined:4000:8` | 1.63-1.67 | 322-330 | 1.19-1.31 | 375-384 |

So records made the site slower, not faster, and every target was missed. For keys, 30 ns of the 160 lost were in the HTTP
thread and 11 in the collector. The rest was in the other threads, whose store had also been rewritten.

The threads other than HTTP took about 300 ns an event. That leaves 200 ns for a target of 2 million. Inflating alone takes
about 300 ns, in zlib, so gzip cannot reach it; zstd takes 80. A new connection adds about 150 ns an event, or 0.3 ms a
batch, spread over the kernel's wake-ups and Netty's set-up, with no function above 3% of the process.

## Changes

One run each, side by side, at a load average of 66, with 200,000 keys. The three were timed in one build, each on the scenario that it was made for.

| Change | Scenario | Before | After |
|---|---|---|---|
| Finish each JSON string instead of skipping it, and use its length | `ndjson:4000:2`, HTTP thread | 795 ns | 613 ns |
| A separate loop for plain keys | `keys:4000:2`, HTTP thread | 244 ns | 228 ns |
| Pool arrays of up to 4 MiB | `combined:12000:2:200000`, collector | 55 ns | 37 ns |

Before the pool, a young generation of 32 MB instead of 8 took the site in `benchmarks/edge` from 0.33 to 0.24 core. With
the pool it gave 0.194 against 0.181, in one run on an overloaded machine, so the smaller heap stays.

The first change was a surprise. NDJSON took twice as long in the site as in the microbenchmark, and `perf` showed one short loop.
Jackson's `_skipString` tests `c <= '\\'`, which is unpredictable for hexadecimal keys. The microbenchmark's keys had only
lowercase letters. `_finishString` uses a table.

## What did not work, and what was not taken

| Attempt | ns a line, three runs | Verdict |
|---|---|---|
| Search 16 bytes an iteration, with a constant or a variable stride | Combined: 109-168 against 100-116 | No gain |
| Jackson's byte parser instead of one character a byte | 157-236 against 164-167, Jackson alone | No gain, and it refuses invalid UTF-8 in any field |
| Check a two-byte UTF-8 sequence without the JDK's decoder | Keys: 34-50 against 48-50 | Within the noise |
| A scanner of our own for flat objects without escapes | NDJSON: 146-153 against 273-331 | Not taken |

That scanner would save 150 ns or more, about a fifth of an NDJSON event. It would still not reach the target while the rest
of the site takes 450 ns, and it would be a second JSON parser that must agree with the first on every input.

## A JSON parser of our own, built and removed

Commit 6751529 replaced Jackson with a complete one-pass parser, and 60ad8d2 removed it. The cells are ns a line in three runs
on an idle AMD EPYC VM: one thread, 4,000 lines in cache with hexadecimal keys, the lower quartile of 15 samples.

| Parser | 3 fields, 118 bytes | 11 fields, 328 bytes |
|---|---|---|
| Our own, in `RecordReader` | 123-146 | 354-421 |
| **Jackson, in `RecordReader`** | 337-386 | 754-949 |
| Jackson's tokens alone, of the whole body: from bytes, skipping strings | 130-138 | 401-410 |
| From bytes, finishing strings | 143-148 | 452-490 |
| From bytes, with the non-blocking parser | 154-181 | 430-483 |
| From characters | 172-181 | 636-723 |

On a whole site (`benchmarks/ingest --seconds 8 --warmup 10 ndjson:4000:8`, alternately), our own gave 1.61, 1.79 and 1.84 million
events a CPU-second, and Jackson 1.24, 1.25 and 1.29. Neither reaches 2.

Jackson stays, at that price: JSON syntax is not this product's job, and NDJSON at 200,000 events/s costs only 0.05 core more.
Its byte parser would save about 35 ns on a short line and 200 on a long one. It refuses the invalid UTF-8 that nginx copies from
headers, so it would need a second parser as a fallback, or a masked copy of each line.

## Rules in release 0.5

The body is never modified: if a ranking is created while a batch waits,
the store refuses it, and `BatchSubmitter` projects it again. A body without a valid record gets 400 only after the writer has
confirmed that it accepts events, and has the same rankings.

- A false condition filters a record, even if another of the ranking's fields is missing. Otherwise a missing or invalid
  field skips it. `=` and `!=` compare whole numbers exactly, and like `^=` all other values as bytes. The other operators compare doubles.
- Plain keys are exact: a key may contain a NUL, or a CR if its body has an LF. With `origin=file`, and in every other
  format, a line loses leading byte-order marks and NULs, and is rejected for a CR or a NUL inside it.
- `origin=file` also skips the whole-body checks, because a part of a file starts at an arbitrary line. So does `format=keys` with
  an empty first line, as the Java producer sends it.
- A `line_field` with several lines is rejected whole, since one source offset cannot describe a part of it.
- In a JSON body with another `format` and no `line_field`, `key_field` names the line's field.
- A request without parameters whose `Producer-Id` is `ship-UUID` or `java-UUID` means `format=keys`.
- `ship` ends a batch before the trailing parts of a split line. If a line stays open behind the other stream's, the next
  request has `open_streams`, so that its tail is rejected. So does the first request of a file whose previous generation ends in an open line.
- `JoinedLines` finds a second line by its quoted request, or by Squid's result code. An unquoted `log_format` without `$request` shows one only
  if a value becomes impossible.
- `TableHeader` takes a later line for a header if it has the key's column, and at least two and over half of its values are current names.
- A value of a `log_format` ends at the next literal. If a later value then repeats its whole literal, `ColumnSearch` compares the
  divisions. A value that is unusual for its variable's `ColumnSyntax` has the penalty 1, or 2 with a space, and appended fields have 2.
  The search keeps the values that all divisions of the lowest penalty share. It tries the penalties 0 to 6, each within 64 KiB and 16
  passes over the line. A target that extends over a space delimiter rejects the line, since it cannot be told from an unknown field.

| Limit | Value |
|---|---|
| JSON nesting; a field's name | 64 levels; 1,024 bytes |
| JSON records beyond those limits, and NDJSON objects with syntax errors, in one body | 50,000 |
| Sources in one body; a source's name; an offset | 1,024; 341 characters; 18 digits |
| A CSV header or `#Fields` line | 4,096 bytes |
| Repetitions of one syslog message | 10,000 |
| A zstd window | 8 MiB |
