# Linearizable reads

## Problem

No client may see an older version after a newer one, on any replica. The target is 10,000 reads/s with a p99 of at most
30 ms. Ratis 3.3.1 has a `LINEARIZABLE` read, but `ReadIndexHeartbeats` skips the quorum check for a commit index that was
confirmed before, so a leader that resumes from a pause serves old state. A leader lease would make the order of versions
depend on clocks. Neither was used.

## Options

`benchmarks/coordinator`: three replicas on one 32-core AMD EPYC VM, 400 modelled sites, 10,000 requests/s on a fixed
schedule to one replica. These rows are single runs while the VM had other load (load average 20 to 45), so they rank the
steps and no more.

| Step | Commit | Leader: cores | p50 ms | p99 ms |
|---|---|---|---|---|
| Read index at the commit index | d539822 | 2.03 to 2.10 | 1.4 to 1.6 | 29 to 40 |
| and a gap of 3 ms between rounds under load | 94a62f7 | 1.32 to 1.47 | 4.3 to 4.7 | 39 to 45 |
| and serving the leader's applied index | 414a06e | 1.32 to 1.42 | 5.6 to 6.6 | 21 to 25 |

The first design (80a3a7d) against the last (11b1ddb), alternately, three runs each on an idle VM. The second commit also
has background snapshots and a cheaper certificate layout in the protocol, which shortens the wait that the first one suffers.

| Design | Leader p99 ms | Follower p99 ms | Leader cores | Follower cores | Leader cores at 60 reads/s |
|---|---|---|---|---|---|
| A barrier entry shared by waiting readers | 35 to 51 | 64 to 67 | 1.74 to 2.07 | 1.72 to 1.79 | 0.29 to 0.30 |
| Read index, all steps | 6.6 to 7.8 | 8.8 to 9.6 | 1.08 to 1.19 | 1.13 to 1.26 | 0.17 to 0.18 |

**Barrier entry.** The simplest safe read. The guess was that fsync would dominate. It did not: `fdatasync` took 0.3 ms, and
one sequential read took 6 to 7 ms on the leader and 13 to 16 ms on a follower (busy VM). The time goes to Ratis's thread
hand-offs and to the commit marker that follows each entry. Turning the markers off was rejected from the source: a follower
would learn of a commit only at the next heartbeat, and Ratis's protection against empty voters depends on them.

**Read index.** One gRPC round trip and no write. It cannot advance stale flags, so the reply carries the leader's clock,
and a read falls back to a barrier when a flag is due.

**Gap.** Without it, rounds ran 1,400 times a second, and gRPC's threads used 0.78 cores against 0.72 for the responses. The
gap applies only when readers are already waiting, so a single reader does not pay it.

**Applied index.** The p99 did not move with the first two steps, because once a tick every read waited for the leader to
verify a batch. Returning the leader's applied index alone would be wrong: a follower can apply a batch first and serve it,
and the leader's next read would go back. So each replica keeps its last 16 states and serves exactly the leader's index.

**Background snapshots** (c8b1f8f). A follower's p99 was still 146 ms in one run, which was put down to a snapshot on the
thread that applies entries. Encoding and writing moved to another thread. That step was not timed alone.

## What remains

Most of the remaining CPU is in the HTTP threads, which copy a body of about 50 kB for each read. Clients can ask for gzip,
which is computed once for each version.

## Rules in release 0.5

In a group of three, learning the leader's index and confirming its term take one round trip. All requests that wait at the same moment share the next round, and
none joins a round that began before it arrived. No clock or lease is trusted for the order of versions.

If a site's stale flag is due by the leader's clock, or the membership is changing, the replica commits a barrier entry
instead. The barrier's stamp updates the flags.

Each event of a stream is such a read. If that read took longer than T, it is repeated, because the process may have been
paused since. What remains is the delay between the check and the reader's socket, which any response has.

With `rates=true`, an answer also depends on the versions of the last 30 s (`RankingTrend`). Those samples precede the
protocol's state in a snapshot (`TrendSnapshot`), so that all replicas give a version the same rates.
