# One answer checker, and what could not be one

Four programs judged answers (load checker, simulator, WAN benchmark, black-box check), and four generated traffic. Windows, weights
and `first` would have had to be taught to each.

## Options

| Option | Outcome |
|---|---|
| One `HistoryChecker` for all Java callers | Rejected. It is organized by reads with start and end times. The simulator checks after every log entry on every replica, over logs that fork, and the benchmark has no events at all. Each would have needed an adapter longer than its own rules |
| Shared rules and selection, separate truth | Chosen. `AnswerRules` has the ranking, bounds, status and succession rules once, and `Oracle.selectLargest` the order. Three comparisons and three version rules went |
| One traffic generator | Rejected. `workload` replays about 30 million events a second a core, and a WAN scenario has 80 million a second for 12 minutes: over 30 core-minutes instead of one. The simulator's streams are 100 lines, and their value is that they are not realistic |
| Drop the Python checker | Rejected: it is the only one that shares no author's reading of the API types. It runs in CI instead |

The simulator now judges answers after the coordinator's own conversion to the JSON types, so that conversion is checked too. Sharing
made two checks stricter for free: the load checker gained "only a blocked answer has a reason", and the simulator's reachable ranking
gained "no watermark goes back".

## Windows in the load checker

An event stays a pure function of site and position, so nothing is stored but one time for each batch. A window is then a range of
positions, and the oracle moves both ends of it. Times within a batch, late and future events are left to the Python checker, which
keeps every record.

Single-use keys have no ID: at 20,000 a second a site they would take 8 bytes each for ever. They matter only while the k-th count is
at most one event's weight, and then the oracle reads the range again.

## Baselines

The baselines paid whole-byte varints, a lifetime predictor and plain keys. With the product's slope filter, Golomb code and key
compression, on TLS (400 sites, seed 1, 240 s, IP bytes per site per second):

| Traffic | Product | Zero slack | Ratio | Textbook offsets | Ratio |
|---|---|---|---|---|---|
| Regional | 96 | 147 (was 173) | 1.53 | 425 | 4.4 |
| Drifting | 119 | 151 | 1.27 | 423 | 3.6 |
| Flash crowd | 313 | 375 | 1.20 | 1,051 | 3.4 |

The earlier ratio on regional traffic was 1.7. On drifting traffic slack buys little.

With datagrams on both sides (seed 77, 300 s), the shared headers shrink and the ratios grow:

| Traffic | Product | Zero slack | Ratio | Textbook offsets | Ratio |
|---|---|---|---|---|---|
| Regional | 48.4 | 101 | 2.09 | 239 | 4.9 |
| Drifting | 67.0 | 109 | 1.63 | 272 | 4.1 |
| Flash crowd | 248 | 308 | 1.24 | 840 | 3.4 |

## What the load checker tests and reports in release 0.5

`load` must be the only producer. A cluster that holds events is refused, unless its ranking is the one that the same
workload options give at its watermarks. The streams then continue where they stopped.

Nodes may be killed, paused or cut off during a run: a batch is retried with the same sequence number until it is
acknowledged, and the site then catches up. All nodes must be back within `--recovery-timeout` of the end.
`sites reset` during a run is reported as lost events.

`load` finds the rankings by itself, also those created or deleted during the run, and recounts each over the sites' `first`,
`watermark` and `window_start`. It does not check the following, and its report says so:

- A ranking whose key is not one of `key`, `target`, `path`, `client` and `status`, whose condition is not on `status`, or whose
  weight is not `bytes`.
- A version whose window may still hold events of an earlier run, or starts among the last events of a killed feeder. Their times
  are unknown.

Give a new definition a new name during a run: for a moment, its answers would be checked against the old one.

| Promise | A violation is |
|---|---|
| P1 | An acknowledgement whose positions overlap an earlier one or leave a gap; a watermark inside a batch or beyond the events sent; an acknowledged event that the last answer does not count (`flat` may end `blocked` instead). |
| P2 | A ranking that differs from the recount at its watermarks in any key or position. |
| Count bounds | A true count outside `[count_min, count_max]`. |
| P3 | A read that returns an older version than any reader had before the read began; one version with two contents; a watermark or window that goes back. |
| P4 | A read that omits an event acknowledged over 2 s before the read began, with no stale flag on the site; a dropped or excluded site; `live` with a stale site; a window that is too short, or over a step and 2 s too long. With `--max-delay`, any event that takes longer to appear. |
| P5 | Messages at or above 1% of events. Checked for `zipf` and `regional`, from 1,000 events/s a site. |

### The report

A row for each `--report-interval` is followed by a summary that leaves out `--warmup`. `--output json` gives the same
figures.

| Figure | Meaning |
|---|---|
| Ack latency | From the first attempt to send a batch until its acknowledgement. A site has one batch in flight; one that falls behind shows as a lower event rate. |
| Delay | From an event's acknowledgement until a reader first has an answer that counts it. Percentiles are over the events of the site with the highest p99. |
| Gap | The longest time between two answers that each advance a watermark. |
| WAN | Messages and socket bytes in both directions, with TLS, from the sites' `/v1/status`. TCP and IP headers are not included. |
| IP bytes | Both directions, with all headers and ACKs, from the kernel's counters. Needs `feed --interface`. |
| Forwarding | The events as uncompressed lines of text. |
