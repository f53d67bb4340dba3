# The layout of retained records

## Problem

A ranking counts from its creation, so nobody could ask afterwards who had requested a key. Each site now keeps some fields of its
records. The targets, at 200,000 records/s with seven fields, were 0.15 core, 40 bytes a record, 3 s for one object's clients over
60 million records, and half of DuckDB's CPU time for storing the records and answering ten such queries.

## Options

`benchmarks/records --seconds 60` has 12 million records, and checks every answer. These are CPU times of one run each, on a machine
with a load average of about 100 on 32 cores, so only their ratios mean much. The first query includes the JIT's warm-up.

| Layout | Cores to retain | Bytes a record | Top object's clients, s | Other objects, mean s | All objects, s | Retain and ten queries, s |
|---|---|---|---|---|---|---|
| **Columns, with a dictionary for each block** | 0.43 | **33.9** | 1.80 | **0.58** | 6.3 | **32.6** |
| DuckDB 1.4.1, one thread | 0.81 | 60.5 | **1.19** | 0.78 | **3.2** | 56.8 |
| Request bodies as zstd frames | **0.18** | 49.5 | 12.80 | 8.91 | 31.8 | 104.0 |

Bodies are the cheapest to keep, but every query parses every line again, and they hold the fields that the operator did not choose to
retain. DuckDB is twice as fast without a filter. It would add a native engine and a second implementation of conditions and keys. It is
loaded from a file of tab-separated values here; its appender was not tried.

The size met its target. The comparison with DuckDB missed it, at 57%, and so did the cost of retaining, by a factor of three on that
machine. ClickHouse was not measured.

With 60 million records, the columns took 5.4 s for the top object's clients, warm-up included, and a mean of 2.25 s for three other
objects. All objects took 33.6 s. So a typical object meets the target of 3 s, and the most popular one does not.

A real site at 200,000 lines/s, under the same load, ran `benchmarks/ingest --keys 1000000 --warmup 20 --seconds 20 combined:2000:8:200000`
alternately without and with `--retain` of the seven fields:

| | Cores | Acknowledgements: p50, ms | p99, ms |
|---|---|---|---|
| Without | 0.41, 0.40 | 5.4, 8.7 | 17.4, 25.0 |
| With | 0.74, 0.69 | 10.8, 9.8 | 28.8, 26.1 |

That is 0.3 core. The HTTP thread takes 0.4 µs more for each line, or 0.8 ms for a batch of 2,000, because it parses and copies the fields
before the acknowledgement. The runs differ too much to show whether the p99 changes by more than that.

## The bottleneck of retaining

| Work | µs a record |
|---|---|
| Dictionary lookups | 0.74 |
| The JIT compiler, over that short run | 0.4 |
| zstd | 0.35 |
| Copying and comparing values | 0.3 |
| Parsing the six fields that `default` does not need | 0.25 |
| Hashing | 0.16 |
| Copying the fields on the HTTP thread | 0.1 |

The target is 0.75 µs in all, and a record needs seven lookups. I guessed that they wait for the cache, and that smaller blocks would
help. They did not (8 million records):

| Records in a block | 4,000 | 8,000 | 16,000 | **32,000** | 65,000 |
|---|---|---|---|---|---|
| Bytes a record | 39.7 | 37.7 | 35.6 | 33.9 | 32.1 |
| Other objects, mean s | 0.45 | 0.42 | 0.38 | 0.45 | 0.43 |

All five took 0.50 to 0.52 core. Yet a finer profile put most of the lookups' time in the comparison's first load of the stored value. So the builder
now takes 256 rows one field at a time: it hashes them, loads their slots, offsets and values in separate loops, and then inserts them. The files are the same.
These are cores at 200,000 records/s, from a loop over 400,000 lines on a loaded machine:

| Variant | Cores | Kept |
|---|---|---|
| One row at a time | 0.387 | |
| One field at a time | 0.397 | |
| With the separate loads | 0.341 | Yes |
| With a comparison by words instead of `Arrays.equals` | 0.339 | No |
| With 2,000 rows at a time | 0.352 | No |

Three alternating pairs gave 0.307, 0.348 and 0.398 before, and 0.290, 0.287 and 0.349 after: 12% less. The rest is 40% parsing and copying the other six
fields and the time, 38% dictionaries, and 18% encoding with zstd. Parsing and zstd alone exceed 0.15 core here, so no change of the dictionaries reaches that
target, and a column without a dictionary was not built.

## Finding one value

The first version decompressed each block's whole dictionary of keys to find one object, and lost to DuckDB: 0.76 s against 0.55 s for 6
million records. A fingerprint of 16 bits for each value would cost about 3 bytes a record. Splitting a large dictionary into 16
parts by hash costs 0.5, and a match decompresses one part. A later run with twice as many records took 0.58 s against 0.78 s.

## No index and no recovery

The store could have been synced with the log, but an acknowledgement must not wait for it. It could have kept a manifest of its gaps,
but each way of losing data would then have to update that: a crash, a full disk, a damaged block, a restored log, a mirror's recovery and
a merge. Instead a block names its positions and their incarnation, and whatever a scan does not find is a gap.

The hard part is to tell whether a gap can have records of the interval, because the missing records have no times. Reporting every gap
would make every answer `degraded` as soon as the first records expire. So each header bounds the times of all earlier positions.

| Failure | Change |
|---|---|
| That bound came from the times that the site keeps until the leader has judged its clock. The judgement dropped them, so a gap could go unreported | The bound survives the judgement |
| Simulator seed 843: lost records had been dated ahead by a wrong clock, beyond the bound | Adding the tolerance of clocks hid only small errors. [The bound never decreases](bugs/lost-records-dated-ahead.md) |
| SIGTERM was a crash to a site, which loses nothing from the log. It left a gap at each restart | A site now writes its open block before it exits |
