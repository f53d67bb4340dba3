# Design review of release 0.3

A model-written review of the changes since release 0.2 (15f7ca6), by a model that wrote none of them.

It read the leader, the replicated state, the link scheduler, the site's reporters and the certificate codecs in full. It also read most of
the planner, the site's store and shared runs, closed periods, log erasure and the CLI. It did not read the transport, mirrors, the record
parsers, the shipper's rotation, the simulator or the benchmarks. It found no path to a wrong answer or to a lost event.

## Defects found and fixed

| Defect | How it was shown | Fix |
|---|---|---|
| Any update that made all rankings due, such as a site's status, restarted the 1.5 s for which a backlog defers a verification. A ranking whose bulk queue never emptied was not scheduled, so its planner did not run | Unit test: 0 verifications in 4 s, expected 2 | `Batcher` keeps the earlier time. Its cost under overload was not measured |
| An empty frame preceded each routine plan of more than 1,100 bytes | Reading; `PlanSenderTest` covers it | `PlanSender` skips it |
| `ship --dry-run` printed "6 counted, 0 rejected" for a CSV file whose every line the default ranking rejects | File variants, below | The summary counts the lines without a key |
| Three comments hid or misstated a condition of the bulk lane: when a frame is acknowledged, how long it can wait, and that session numbers must continue across terms | Reading | Rewritten |

A scan of the class files for methods that no production class references gave about 50 lines to remove from `protocol`, among them
the digest of version 1, and 20 elsewhere.

## Suspicions that were wrong

| Suspicion | Why it does not hold |
|---|---|
| A bulk frame has a session number but no term, so one from an earlier term could be decoded in a new session | Batch numbers continue across the terms of one process |
| A routine report could overtake a queued bulk report of its ranking, or name a key that is not decoded yet | The acknowledgement that permits either is sent only when the report enters a batch |
| A bulk report could follow the opening of the site's next session | Each end of a session discards its queue |
| A planner that stops alternating between two watch lists could hold the cuts permanently | In 1,600 simulator seeds it stopped 109 times, never with held cuts. That is an observation, not a proof |

## Left as it is

| What | Why |
|---|---|
| A bulk report that waits over 10 s can refer to a name that another table has dropped | It ends the session, and gives no wrong count. It also needs over 2,048 new names in that table. Not reproduced |
| `protocol` has 19,500 lines, against a target of 13,600 | Little of it is dead. By package: `certificate` 3,700, `site` 3,100, `state` 2,700, `leader` 2,500, `planner` 1,600. Only dropping a feature, such as datagrams (1,000), or the upgrade from 0.2 would remove thousands |
| The branches for format versions 1 and 2 | Stored logs need them. A new cluster starts at feature level 1, so even the snapshot writer of version 1 is reachable |
| `WireAccounting` is static state in production classes, for one benchmark | It attributes bytes to causes, which only the encoders can do |
| `Certificate` (540 lines) has the statements, the transitions and the branches of three formats | A split changes code whose every rounding is part of the wire format |
| `CoordinatorProtocol` is both the state machine and about 15 queries | The queries are short and have no state |
| `LogSegments` reaches private members of Ratis | They are resolved at the start, so another version fails there |
| Identical runs of lines | Of 100 pairs of six or more lines that involve new code, 13 are identical. Those examined are the component lists of records, and the fields of benchmark baselines |
| "Refuse" and "reject" are both in use | Both are in class names and messages |

## File variants

Each of 14 readers of `ship` (`combined`, `--log-format`, `keys`, `json`, `csv`, `tsv`, `w3c`, `alb`, `s3`, `haproxy`, `squid`, and the
wrappers `cri`, `syslog` and `docker`) got one sample, saved in 11 to 45 other ways, under `--dry-run`.

| Variant | Result |
|---|---|
| CR as the line end, in all readers; a JSON array; `sep=` or `", "` in CSV | Exit code 1, with a message |
| CSV or TSV with another separator, title rows, a two-row header or another case in the header; TSV with quoted fields | No line has a key. A real site rejected every line of the four that were sent to one, with exit code 1. The dry run now says so |
| Totals, units, comments or fences between the records | Those lines are rejected with a warning. Above a CSV header they replace it, as title rows do |
| A line of spaces in `keys` | Counted as a key, because keys are exact bytes |
| All others | The same keys, or none for an empty file |
