# Flow control at the leader

## Problem

4,000 real sites at 2,000 events/s, from empty. The cluster gave no answer, and 100 s later it was getting worse:

1. Young counts need about 500 keys a site, and they change from tick to tick. The links together carry 100 MB/s.
2. The leader took the reports in batches of 1 MB, and after each it verified 2 million entries twice, for all sites and
   for the reachable ones. It applied one or two batches a second.
3. The planner does not run during a backlog, so no site was told to raise its border. There were 2 rounds in 100 s.
4. After 50 s the queue passed 32 updates a site, and the leader closed 3,922 sessions. The sites reconnected and opened
   relays, about 500 TLS handshakes a second, and sent their keys again.

The simulator could not show this, because computation takes no simulated time. There the same start is live in 1.3 s.

## Options

| Option | Verdict |
|---|---|
| A fixed rate for new keys, by the number of sites | Right for one machine and one k only. Kept as the upper limit: 8 MB/s in all, about what one core decodes. |
| The rate as part of a plan | Plans come from the planner, which is what a backlog stops. |
| Stop reading the sockets | Keepalives wait behind keys, and TCP's 4 s timeout closes the links. |
| A `RateLimit` message, halved in each tick that ends with a backlog | Chosen. It needs no commit. A site over its budget also seals no new cut, so mandatory counts are limited too. |

Two changes raise what the log takes. A batch that is followed by another is applied without being verified, for at most
1.5 s. The verifier adds the unreachable sites to the sums of the reachable ones, where it used to start again.

A deferred verification is replicated state, since replicas must publish the same versions. A stale flag that falls due,
an operator's command and a new site each end it.

My first version had a bug there, which I found by rereading it after all runs had passed. The time at which the next flag
falls due was not in the snapshot, since a needless refresh had been harmless. A replica that had just restored one
therefore verified a batch that the others deferred, and could publish a version of its own. The scenario tests now
repeat every commit on a replica restored from a snapshot, and compare the two states. The fault simulator has too few
sites to defer anything.

## Result

The three changes were measured together, and on larger machines: 8 cores a coordinator instead of 4, and 5 for 80 sites
instead of 4, with a larger MTU. The leader closed about 300 links, none for a backlog, and was live after 63 s. The site
machines were then the limit: 80 JVMs compiling on 5 cores, with load averages of 50 to 150, and half of the sites late in
every tick. `full-scale-run.md` has the later runs. `OverloadTest` repeats the case with a slow log.

## The fixed rate was the next limit

8 MB/s for all sites is 2 kB/s for each of 4,000, and a start of six rankings needs about 1,800 entries a site. The limit also applied
when the leader had idle cores. `FlowController` now sets no limit until the log has been saturated for a second, and then the
throughput that it has measured, with 8 MB/s as the floor.
