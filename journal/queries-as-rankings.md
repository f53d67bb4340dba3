# A query is an internal ranking

## Problem

A query ranks a past interval over the [retained records](retained-records.md). Its answer must be exact and proved, cost about 10 kB a
site, and survive a failover and the restart of a site.

## Options

Only the last was built. The others were judged on paper.

| Option | Why not |
|---|---|
| Send the matching records to the coordinator | One popular object has millions of them, and a link has 256 kbit/s |
| A protocol of its own: each site's top keys, a threshold, then the missing counts | A second algorithm beside the verifier, with its own messages, flow control and failover |
| **An entry of the catalog, whose cut comes from a scan** | Chosen. It needs no new message, and the files of a site that retains nothing are unchanged |

The price is that each query changes the catalog of every site twice, at its start and its end, and takes a share of the entry limit.
The measurements below sent the whole catalog each time. Sites now get only its changes.

## Decisions along the way

- **The scan runs beside the reporter.** A scan as the reporter's task would have delayed every other ranking. The site reports an empty cut
  until the scan ends.
- **The end of the window is the progress.** I first meant to signal the end of the scan by the window's start. A site that restarts must
  scan again, and a start cannot go back.
- **Bounds instead of spills.** Five minutes can have tens of millions of distinct keys. Sorted runs on disk would need space that the records
  may have taken, and a pass for each partition of the keys multiplies the scan. The verifier needs only the large counts and a bound on the rest. So a
  table has the first keys exactly, and buckets sum the others. Further passes run only when a plan or a round needs them.
- **The second pass was too full.** It admits the buckets with the highest sums, and I sized it by the mean number of keys in a bucket. Those buckets have more
  keys than the mean, so large keys found no room. Each now counts as the mean plus four deviations.

## Measurements

Eight real sites on one overloaded machine, with 5 million records in all and k = 20. One run each. The bytes are TLS bytes of one
site in both directions, during the query.

| Query | Seconds | Bytes a site |
|---|---|---|
| The top object's clients | 1.3 | 1,568 |
| Its statuses | 1.3 | 982 |
| All keys | 4.3 | 1,644 |
| All keys, by bytes | 5.1 | 2,020 |
| All clients | 1.6 | 1,060 |
| 50,000 clients a site, Pareto-distributed, each at one site | 1.1 | 2,501 |
| 5,000 clients a site, each with 20 to 30 requests | 3.4 | 34,605 |
| 400,000 clients a site, each with one request | `blocked` after 63 | 2,283 |

Skewed traffic meets the target of 10 kB. Flat traffic does not, as for any ranking. Nothing was measured at 400 sites.

## What the simulator found

It recounts every answer from the events, the watermarks and the gaps. Three of the first 361 seeds with queries failed:

| Seed | Cause | Change |
|---|---|---|
| 212 | A site still saved events after its retirement. The checker expected the answer to name it | No node can know of those events. The checker exempts a site that was retired before the interval, unless the answer lists it |
| 843 | Lost records had been dated ahead by a wrong clock | The checker excused that at first. It was [a bug](bugs/lost-records-dated-ahead.md) |
| 411 | At a low entry limit, each query changed the rankings' shares, and they stayed `resolving` beyond the deadline | Such runs stopped querying after the faults, which hid the delay. They query again |

A later sweep had no wrong count in 390 seeds with queries, and two other failures.

- Seed 627: a ranking was at the entry limit while a query had a share. When the query ended, the ranking was `resolving`, and its delay was
  checked before the sites could follow a new plan.
- Seed 1504: [a period closed without copies](bugs/period-closed-without-copies.md). Queries had no part in it.

With the restored workload, 389 seeds with queries pass, 411 and 627 among them. That is only because the runs have changed. At `40d428f4`,
`--seed 125 --faults WALL_CLOCK_STEP,SITE_CRASH,RETIRE_COMMAND,RESET_COMMAND` fails like 627, and passes with the reduced workload: a ranking that
fits the limit is `state_limit` while a query has a share, and late for seconds. The fix is a share that queries do not take from the rankings.

A [backfill](backfill.md) reads the same records, but cannot use a query's counts: they are bounded, and have no panes.

## Rules in release 0.5

| Entry | Window | Sites |
|---|---|---|
| `/records` | `Window.Retention` | Keep its key fields of each record. Its id lasts until a purge, and names the files, so a site that has missed a purge still deletes them. A snapshot then erases the queries from its log |
| `/query/ID` | `Window.Past` | Scan those records, and certify the counts like those of a closing period |

A coverage has at most 16 gaps. Beyond that the nearest are joined, and the records between them are left out.

A site starts the scan when it saves the entry, at its watermark of that moment. `BlockCounter` applies the ranking's own `RecordFilter` once to each
distinct value of a block. A large dictionary is in 16 parts by hash, so a `match` decompresses one. Until the scan ends, the cut is empty, and the end of its window shows the progress.

`BoundedCounts` holds exact counts in 16 MiB, and sums the keys that do not fit by hash. Those sums bound every other key, as a border does. If
a plan needs a lower border, a second pass gives the room to the highest. A round that asks for a key without an exact count costs a further pass, so
the scan keeps its files open. If that pass fails, the site starts a new session and scans again.

`records retain` and `records purge` each start an empty query. Its scan follows the command in the store's queue, so its result names the sites that have applied it.
