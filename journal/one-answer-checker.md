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
