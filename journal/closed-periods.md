# The final answer of a calendar period

## Problem

History stored the last live answer of each period. One hour's lacked 18,498 lines, 97 of its 100 counts were wrong, and no site was
stale: it missed the last tick and every line that a shipper sent after the boundary, and its counts were bounds. The final answer must
be exact, come from the verifier, and survive failover, restarts and a site that is down across the boundary.

## Options

Only the last was built. The others were judged on paper.

| Option | Why not |
|---|---|
| Hold the live window at the old period until the grace ends | The live answer would be a minute late each hour, and a lost site would stop it |
| Fetch each site's top keys, then the missing counts | A second algorithm beside the verifier, with its own failover and its own limits for flat traffic |
| Two rankings, for even and odd periods | A site that is down for two periods needs a third. Both would send keepalives all the time |
| A stream for each unfinished period | Periods would not wait for each other. But one lost site would leave 24 streams of 120,000 entries in each replica, and a site's store has one cut for a set of counts |
| **One internal ranking, for the oldest unfinished period** | Chosen. Sessions, planner and verifier are unchanged |

The price is that periods close in order, and that a site counts a calendar ranking twice. The keys are shared, so that is the deltas
and the runs. A site that never returns would make all others keep their panes for ever, so a period waits for one day.

## Decisions along the way

- **The policy is outside the state machine.** My first plan moved to the next period in the entry after the proof. History is written in
  the background, so a snapshot and a crash, or full disks, could then lose an answer whose counts the sites had deleted. Now the leader
  proposes the move after its own write is synced, and the state machine has one compare-and-set command.
- **A new id for each period.** With one id, a queued report of the old period could be applied to the new one.
- **The grace ends in the site's log, not at a tick.** A site without a leader seals no cut, and would count events for hours after the
  grace. Comparing each batch's time alone is not enough either: after a clock goes back, the counted events would no longer be those up
  to one watermark. Closing all earlier panes by the batch's time would let one wrong clock close 40 days. So only a pane that gets a
  late event is closed.
- **The progress of the cut is its total.** With the ranking's own progress, later periods would give the estimates a slope.

## Time zones

JDK 17 here lacks America/Coyhaique, and JDK 25 has it. On 15f7ca6, creating that ranking ended the replica on JDK 17, at once and at
each start, and left such a site stale. Resolving the name lazily would end the crash, but leave the site useless, and two JDKs with
different rules would still cut days differently without a sign. A bundled zone database only moves that to mixed releases. So the
definition has the rules. They do not follow a later change of law until the ranking is defined again.

The same cluster, upgraded, was live on all nodes with the ranking that had crashed it.

## Measurements

Eight real sites on one machine at a load average of 53 to 64, links of 256 kbit/s, `load --workload cdn --records --rate 8000`, three
hourly rankings and `default`, before the link scheduler. One run each; all live versions matched the oracle.

| Grace | Final after the grace | Longest delay of a live ranking at the boundary | While the periods closed |
|---|---|---|---|
| 30 s | 3.1, 3.6 and 5.3 s | 7.0 s | 3.6 s |
| 5 s | 5.8, 6.7 and 7.5 s | 12.3 s, both together | |

I had expected the closing to be the expensive part. The boundary is worse, because each hourly ranking starts again from nothing. Both are
cold starts, and each change of the catalog restarted all sessions.

With every clock moved by libfaketime and one of three sites down for three hours, those three periods were final and exact 4.2 s after the
site's start.

## The bytes of a closing

0.4.0 spent about 17 kB of each site in the 10 s of a closing, at 400 sites. Attributing them showed that most were gone already, probably by the
[first report's limit of 3k keys](start-in-one-round.md), which I did not isolate. So the proof is unchanged.

`benchmarks/wan hour-closed hour-open --sites 50`, seed 1. Their difference is 3.6 kB a site, and 3.9 at 100 sites:

| Cause | kB |
|---|---|
| The 300 keys of the first report. Nearly all are numbers that the link knows | 1.2 |
| Their counts, the coverage, and one round with its plan | 0.6 |
| Two updates of the catalog, each on both paths | 0.8 |
| The copies of the answer at three sites, as a mean of 50 | 0.1 |
| Packet headers, acknowledgements and repairs | 0.9 |

I had expected a link to forget the keys' numbers within a whole hour. After 3,600 simulated seconds at 3 sites the payload was the same 1.8 kB.

On real processes (`benchmarks/kernel-counters hour-closed 4`), against the mean of the 10 s before and after: 14.6 kB with 0.4.0, and 8.8 and 9.1 kB in two runs now. Three of those four
sites get a copy of 4.7 kB. With its simulated overhead of 0.8 kB that is 4.1 kB of each figure, and a hundredth of that at 400 sites. So a closing fell from **10.5 to about 4.9 kB**.

## Weeks and months

A week or a month is one pane, like a day, so only its boundaries were new. A week starts on Monday. Two things did not scale:

- Final answers expired with the samples after 30 days, so January's would have gone before February's closed. They now have their own
  retention. A period still waits for its final answer only as long as the samples' retention, because the sites keep its counts meanwhile.
- Every pass of the backup at the sites went over all stored answers. An hourly ranking now has 9,600, so a pass covers the last 30 days,
  and one pass a minute covers all.

A month of single-use keys stays on a site's disk until the month is final: 4.7 TB at 200,000 events/s with 10% of them, extrapolated.

## Rules in release 0.5

A lost site's certificate stays in the proof, so sites need not all be up at once. A site that was cut off can have events of any period before its
retirement, so only a period that begins after that counts it as complete. A coverage that ends after the period means that a wrong clock may have
moved events across its boundaries or ended its grace early, or that the site adopted the ranking late.

| Source | Delay |
|---|---|
| A sender that reports to `SenderMonitor` | Its lag plus the report's age, by the site's `clock_ms`. It is unknown after the site's start until it reports. None once it has been silent for 15 minutes |
| Any other | Unbounded after a start or a refusal of events, until a whole grace has passed without a batch whose events are all older than the grace |
| Limit | An hour, once the site has accepted events for an hour |

The first event that comes after that logs a *pane close*. The pane keeps the watermark before it, and takes no more events, even if the clock goes back.
A closed pane, or any sender that is still behind the grace, sets `Coverage.lacksInput`.

- A site offers the times of its copies of each calendar ranking, on each new link and after each change.
- The leader writes an answer while fewer than three reachable sites have it. It takes sites outside the ranking only if that has fewer than three.
  A period closes with fewer copies, but at least one, if no other reachable site can take it.
- A replica reads an answer that its history lacks after it has merged its peers' files. A wrong checksum makes it read another site's.
- The leader deletes the copies beyond the retention, and a site those of a deleted ranking.

A transfer takes an eighth of `--link-kbit`. Mirrors and merges do not carry the copies.

If the leader's JDK has other offsets for the next 400 days, it commits rules that equal the old ones up to a minute from then and the new
ones after it (`ZoneRuleUpdates`). It waits until every replica reports the same version of the zone database, the closing period is open, and the
ranking's sites are reachable.
