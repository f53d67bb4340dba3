# One budget for a site's heap

## Problem

Five reproductions ended a site with `OutOfMemoryError` within its stated limits, two of them again at each restart. Each structure had a limit for one ranking, one batch or one source,
and nothing bounded the sum. The leader's capacity for entries follows only the coordinators' heap: with two sites and 4 GB it allows each 7.5 million.

## What grows

| Structure | Grows with | Before | Now |
|---|---|---|---|
| Entries and dormant keys of the latest certificates, and the maps of a build | Rankings, k, key length | The coordinators' heap | `ENTRIES` |
| `CertificateHistory` | Rankings, entries | 50 MB a ranking | `CERTIFICATE_HISTORY` |
| Certificate journals at a start | Rankings, reports | All in memory, twice | One record |
| Deltas and their collections | Rankings, panes, keys | `DELTAS`, without the 112 bytes of each pane's collection | `DELTAS`; 12 bytes a delta in two lists |
| Deltas that a spill retains | Panes, k | A fraction of the keys, whatever their counts take | Half of `DELTAS` |
| A spill's transposed copy | Deltas, panes | One array; 300 bytes for each pane of a group | Pages; groups of 16,384 panes |
| Deltas of one batch | Panes, rankings | None | A quarter of the heap, then 413 |
| `PaneTotals` | Rankings, panes | 88 bytes a pane | 16, so at most 15 MB |
| `ProjectionBuffer` | Projections, panes | 32,768 events each, and any number of targets | `EVENT_BUFFERS` |
| `ColdCountCache` | Rankings, entries, panes | 16 MiB a ranking and its entries | `COLD_COUNTS`; 65 panes a key |
| `KeyScan` results, `LargeColdKeys`, lookups of one search | Rankings, key length | 8,192 keys of any length a ranking, or 16 MiB | `SEARCH_RESULTS`, and 1.25 times the entries |
| `LargeCounts` of small runs | Rankings, runs | 49 kB a run | `LARGE_COUNTS` |
| Retained fields | Fields, batch size | Four times the body, doubled, and uncounted | Counted in the request; `RETAINED_FIELDS` |
| Offset pages | Gaps of a source | All that a batch passes or changes | Eight pages, and increments |
| Senders, requests, responses, queries, key tables of a link, count tables | | Bounded in all | The same |
| A coordinator's certificates, keys, dormant keys, planners and answers | Sites, rankings, k, key length | The limit on entries | The same |
| A coordinator's snapshot | The same | Three copies at a start, and each ranked key five times | Parts of 64 KiB; one instance of a key |

## Options

- **Refuse rankings by the sites' heaps.** Lost: k says little about the entries. 255 rankings with k = 10,000 and a hundred keys each work today.
- **One account that all structures charge.** Lost: it needs a way to take memory back from every structure on every thread. Most of them are caches, for which a smaller size is always correct.
- **Shares of the heap** won. State that cannot be dropped gets most: entries and deltas. A ranking over its share of the entries reports a backlog with `isMemoryFull`, which the leader treats as its own
  limit. Entries and cold counts are divided by max-min fairness (`SharedLimit`), so a flood takes nothing from a ranking that needs less.
- **A history that is only shorter** would have kept about three certificates of each of eight large rankings, and a failover would then send all keys again. The encoded reports are far smaller than the
  certificates, so the history keeps them, and derives up to 15 certificates again in a rewind.

The shares sum to 1.0 without retained fields, requests, queries and the second table of a spill. A sum below 1 with all of those would leave a site with 512 MB under 200,000 entries, and would block rankings that work today.
So each kind has its bound, and when the heap has grown to 7/8 of its limit, the caches shrink to a quarter and ingest waits earlier for a spill.

## Corners that were run

One real site with `-XX:MaxRAM=2g` (a heap of 512 MB) and `--memory-limit 1GiB`, on a shared machine, one run each. Each ended with a kill and a restart.

| Rankings and traffic | Result |
|---|---|
| 255 hosts with 3,600 panes; 4 million events | All live and exact, also after the restart |
| 255 rankings with 3,600 panes that each count every event | 429 for two requests in three. All live and exact 7 s after the load; after the restart 84 were `degraded` at the reading |
| 255 hosts, k = 100, 8 million single-use keys | Blocked, as any such flood. No exit |
| 40 rankings with k = 10,000; 5.8 million events | Most at `state_limit`. No exit |
| 30 hosts, k = 2,000, 3,600 panes, flat keys of 8,000 bytes | `state_limit`. No exit |
| Together for 190 s: 240 hosts with 3,600 panes, eight rankings with k = 10,000, keys of 8,000 bytes, late offsets, retained records and queries, in batches of up to 8 MB | Mostly 429. No exit, and the 240 answers were exact |
| The same with batches of 28 MB | **`OutOfMemoryError`** after 173 s, for a request's body, with 314 MB live |

The last two rows ran on the final code, and the others before a delta was charged 256 bytes and before the caches gave way. The heap reached its limit in all, with up to 258 full collections.
Two of the floods were resident with 1.1 to 1.2 times the memory limit. So was one ranking with a heap of up to 16 GB, at 800,000 events/s with 90% single-use keys; its heap stayed near 200 MB for 167 million events.

The site's CPU time for 20 million plain events was 4.8, 4.5 and 4.8 s in 0.5.0, and 5.2, 4.6 and 4.4 s now. For 4 million with offsets it was 3.3, 3.4 and 3.1 s, and 3.4, 3.6 and 3.2 s. The runs alternated.

## Wrong guesses

- That 320 bytes cover an entry. In a flood that has spilled, a scan keeps each tracked key twice more, and 255 flooded rankings ended the site. It is 512 now, and a scan keeps 1.25 times the entries instead of 2.
- That a count of keys bounds a search. With keys of 8,000 bytes the scans of 30 rankings took 400 MB, so each limit has bytes too.
- That the shares would not fill together. The combined run ended the site twice before the caches gave way, and a delta was charged 256 bytes instead of 128.
- That free heap is enough. G1 of JDK 17 moves no large array, so a spill's one array failed with 200 of 512 MB live.
- That caching each pane's cold count is cheap. At 3,000 panes the cache held a tenth of the tracked keys, each tick read the runs again, and 255 rankings stayed `degraded`. It now joins all but the next 64 panes.

## What remains

- A body above 4 MiB and its keys are single arrays, which can fail in a heap that is 60% full. Bodies in pages would need a parser that reads across them.
- `--memory-limit` still does not bound the entries: on a large machine they follow `-Xmx`. Bounding them by the limit would block large rankings that work today with the default of 1 GiB.
- Each ranking can run a scan and a merge at once, on threads of their own. Their buffers are in no share.
- A coordinator charges 160 bytes for each 128 bytes of a key, so long keys at one or two sites can fill most of its heap. The upgrade from format 5 holds the snapshot in memory several times.
