# Working an incident from the docs

## Question

Can an operator who has read only the docs get an alert on a new hot object, and find its region and start within five minutes, while a
site is down? The operator was a model that had read no source code.

## Method

Three coordinators and nine sites in three regions ran as real processes on one busy machine, with ten rankings. Each site had a
`ship --follow` on a log of 200 lines/s. Prometheus 2.42 had the packaged files, without TLS and with a threshold of 40,000. One site was
killed before the first incident, and another before the second. A script drew each incident's object, region and minute into a file
that was read only after the answer.

| Browser | Planted | Alert | Key panel opened | Answer |
|---|---|---|---|---|
| Chromium, 1,280 px | asia, 23:20 | 23:23:27 | 14 s after the alert | Right. Written down 5 min 10 s after the alert, with a pause unrelated to the product |
| Chromium, 390 px | asia, 23:29 | 23:32:27 | 12 s | Right, after 96 s |

The object needs 200 s to reach the threshold. Choosing the ranking and opening the key gave all three answers.

## Found and fixed

| Finding | Cause and fix |
|---|---|
| `count --since` went from unranked at 23:16 to rank 3 at 23:21, so the terminal could not give the start | It printed only the point after a change. It now prints both sides |
| `top` said "1,239,751 events ... ranked since 23:23:30" of a window with 540,450 | The first figure is of all time. The start now stands with the total |
| With a stopped shipper the page said Incomplete, `top` a green LIVE, and both CSV files `live` with no missing site | All now say incomplete. A column more was rejected: a reader who filters on `status` would still be misled |
| `count --group-by` did not say that a site had not replied | It warns on stderr, so stdout is unchanged |
| `count --since --group-by` ignored the second option | Refused |
| "Events saved" was 90,150 beside a total of 92,550 | It came from a polled answer, and the total from the stream. It takes the higher watermark |
| `100.00%` wrapped at 390 px, and five of nine sites looked like the whole list | A wider column, and a list that ends in half a row |
| `cluster` hung on SIGTERM | It waited on the reused process id of a node that had been killed earlier. It now waits only for running nodes |
| The docs had no way to label local sites, to install the Prometheus files or to choose the threshold | Added |
| In the code, afterwards: the page promised a final answer for a period that gets none, omitted a final answer's excluded sites, and exported an open period as complete to its end | It now agrees with `top` |

## Checked on the same cluster

Times are single observations on that machine, not benchmarks.

| Check | Result |
|---|---|
| A new key in `/current`, with three sites lost and the ranking blocked | 0.4 to 1.5 s, eight times |
| A key falls from 50,000 to 20,000 because its site is excluded | The example alert fires for two more minutes. `RankingBlocked` warns; `RankingStalled` does not fire |
| 17 stored answers after a failover, on an emptied replica, and after a rebuild and a restore | Identical bytes, within 3 s of readiness. A query takes 5 to 8 ms |
| An hour that ends with two sites down | It names both, and is final 4 s after their start. Its 100 counts and its total equal a recount of the logs |
| 30 count queries in a row | 21 answered in 16 to 36 ms, then 429 |
| Half-closed POST, absolute-form target, repeated `Accept-Encoding`, HTTP/1.0 streams | Answered; no chunks for HTTP/1.0 |
| Coordinator, site, mirror, shipper with zstd and the reading commands on JDK 25 | No JVM warning |

## Left as it is

- Once a window has passed a lost site's events, that ranking gives its lag as unknown. `sites list` still has it.
- A restored backup that is older than a period's closing has no final answer of that period. The sites have deleted its counts.
