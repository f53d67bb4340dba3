# A site's own ranking

## Problem

A cache wants to pin the keys that are hot at its own site. The coordinators have only the sum over all sites, and asking them costs WAN bytes.
The site has the counts, but its store has one cut for each ranking, which the reports use, and its reads must delay neither them nor ingest.

## Options

| Option | Outcome |
|---|---|
| Read the site's certificate | It has bounds on the keys near the global border, and need not name a key that is hot only here |
| A second cut for readers | The store keeps one summed array for each table, so this doubles that memory and the work of each tick |
| A read task of the protocol, like a count query | The next report waits for it, however long it takes |
| **Read the report's cut just after the report, on another thread** | Chosen. The next seal does not wait, and a search that it overtakes is discarded |

A search and a report still share the ranking's read lock. The search therefore starts a whole tick before the next report, runs only while the ranking has
readers, and pauses for nine times its duration. Its threshold is 7/8 of the last count at rank k, because the store's query is cheap only near the result.

Three details came from the store's source and from the tests:

- The store drops a window's expired counts before it replaces the cut, so an overtaken search can succeed with wrong counts. The writer compares the window's start afterwards.
- The store remembered the cold keys of only its last query. Two thresholds in turn would have made every report read them again, so it keeps two.
- With flat traffic on disk, a query returned k keys that tied with unseen ones, and never scanned, because it was full. The answer stayed a prefix. A second query with a larger limit now starts the scan.

Without a session no report seals a cut, so after 3 s the site seals its own. Earlier, it would replace the cut from which a failover continues.

## Measured

One coordinator and one site with HTTPS, `--memory-limit 128MiB` and `edgetopk load --rate 200000 --duration 60s`, on `default` and a window of 30 s. Everything
shared three cores of a busy machine. The reader asked for both rankings five times a second. Two alternating runs of `cdn`, with 7 million entries on disk:

| | With the reader | Without |
|---|---|---|
| Acknowledgement, p99 | 31 and 27 ms | 27 and 27 ms |
| Longest delay to the coordinator's answer | 1,363 and 1,315 ms | 1,327 and 1,303 ms |
| The site's CPU time | 50 and 48 s | 44 and 43 s |

The searches took 0.07 s of that, 1 ms each. In the second pair the writer, the reports and the compiler each took 5 to 14% more too; the reader's own load on the same cores is
the likely cause, which was not tested. A read took 1.6 ms at the median, and the first up to 0.26 s. All 158 answers that had the watermark of a coordinator's answer agreed with it.

With `flat`, one run each, the coordinator's answer was blocked for the whole minute with or without the reader. The site gave a prefix 3 times and 503 17 times.
The acknowledgements' p99 was 565 ms with the reader and 179 ms without, on saturated cores.
