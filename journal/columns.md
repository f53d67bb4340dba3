# Certificates in recycled rows

## The problem

In release 0.4.0 the leader took 981 ns and allocated 245 bytes for each entry and tick. At 4,000 sites and six rankings, applying
the log alone outlasted the tick. Reading an entry's 40 bytes takes 7.5 ns here. With 100 cycles for each decoded count, which 27% of the
entries have, and 25 for the sums, the roofline is about 27 ns. A prototype without new keys, plans, expiry and weights takes 57.

`benchmarks/replay` records the log of a WAN scenario, and applies it in one process, with each site copied any number of times.
Every proof must equal the recorded one, which was checked against the true counts. The figures below are of
`--sites 100 --warm-up 40 --seconds 40 --measured-seconds 40` with `--copies` of 4 to 20, on four cores of a VM with a load average of 20 to 130.
The same jar took 123 and 160 ns within two minutes, so only versions that ran at the same time on the same cores are compared.

## The design

A certificate stays a value with an immutable header. Its entries are rows of five longs in one buffer, and an `Entry` is a movable view of a row.
`CertificateEditor` copies the rows once, and then adopts, advances and applies in place. The site and the coordinator both use it. At the coordinator the buffer comes from
a `RowPool`, and returns there when its last reference is released. Reports are decoded in parallel by site, and stored in the order of the log. The sums run in parallel by ranking.

| Option | Why not |
|---|---|
| Decode into the stored rows, with an undo log | Whether a report is accepted depends on earlier reports of other sites: the limit on entries, merges, offsets. The state would be false between decoding and that decision. A snapshot would need a copy on the protocol thread. Copying the rows is 3% of a tick |
| Sums for each shard of sites, updated while decoding | With 100 rankings and 8 shards the partial sums take about 130 MB, and each shard visits 17 MB of them for each site. By ranking they fit the L2 cache. New keys have no id yet, and a rejected report needs an undo |
| Subtract and add at every report | Two passes over each entry, where a normal tick needs one |
| The planner's sums in the verifier's pass | Followers would compute them too, and their 13 doubles would have to become integers that can be subtracted |
| `Entry` as a record, with escape analysis | That was 0.4.0. It fails wherever a formula is too large to inline, and in all code that is not yet compiled |

These five were compared by arithmetic, not built.

## What each change gained

| Change | Result |
|---|---|
| The editor, views and pool | 203 to 19 allocated bytes an entry, and 4.7 to 1.2 ms of pauses a second at 400 sites. CPU only from 251 to 226 ns, in runs that were minutes apart |
| Two lookups of a site for each certificate instead of seven, and no streams | 17 to 11 bytes. The lookups had been 8% of the samples |
| No `Math.min`, `Math.max` or division by a power of two on doubles; a locator's flag in its row | 149 to 135 ns, and 164 to 151 |
| `-XX:+UseTransparentHugePages` | 186 to 181 ns, within the noise. Not adopted |
| No new sums after a keepalive that changes no bound | Not timed alone. At a start of 400 sites and 100 rankings the sums were 45% of the leader's samples, and 3.2 times the decoding |
| Key numbers by id, and rows as columns of whole bytes, in a snapshot | 1.9 million entries: 367 to 123 ms to encode, and 863 to 404 ms to restore, in runs minutes apart; 34 to 43 MB |
| Columns written straight into one reused chunk | 21 to 15 bytes an entry, with a snapshot every 15 s; 409 to 319 ms to encode |

*Wrong guess:* that allocation was most of the time. The collector was 15% of it. The rest is arithmetic with long dependency chains, mispredicted
branches, and two passes that wait for memory. What remains, of about 115 ns when the machine is quietest:

| Part | Share |
|---|---|
| Updating the estimates, and the digest | 19% |
| The arithmetic code | 18% |
| The verifier's sums | 18% |
| Finding the due counts | 14% |
| Plans, and added and evicted keys | 8% |
| Storing, with the key ids, on one thread | 10% |
| Copying the rows | 3% |
| Proof and publication | 4% |

That is four times the roofline and twice the prototype. An estimator with fewer divisions would change the wire format, and save perhaps a tenth.

## A bug that the review found

Reports are decoded in chunks, so that a chunk reuses the buffers of the last. A receiver's report can discard a merged site's certificate, whose own report was
waiting in a later chunk, and then read recycled rows. That throws, on every replica. No test reached a second chunk. A pending report now retains its bases, and
the serial runner, which the simulator uses, has chunks of one report (`ReportApplierTest`).

## Memory

An entry takes 48 bytes: its row, its key and its id. A verifier retains the replaced certificates of up to a quarter of the sites, to subtract them. With the pool that is 69 bytes.

- A pool that was trimmed only at snapshots held every size that the certificates outgrew during a start: 110 bytes an entry. It now keeps a third of the rows at most, and drops the idlest size first.
- G1 grew the heap to 4.4 GB at 4,000 sites. `GCTimeRatio=1` does not prevent that, because the threshold is scaled by the heap's share of its limit. `G1ExpandByPercentOfAvailable=0` does.

Peak resident memory of a replay of 2,000 sites, with 4.2 million entries after a peak of 6.2 million, and 291 MB live:

| Marking threshold, and least and most free share, in % | MB | Marking cycles |
|---|---|---|
| The options of 0.4.0: 45, 40, 70, with growth by pause time | 1,724 and 2,113 | 8 and 14 |
| 75, 30, 40 | 1,495 | 11 |
| 55, 30, 45 | 1,273 | 17 |
| 60, 25, 45 | 1,155 | 21 |
| 45, 20, 50 | 1,081 | 40 |

*Wrong guess:* that late marking saves memory. G1 resizes the heap by its use at the end of marking, garbage included, so with 75 and 30 each cycle grew it by a sixth.
The options are now 55, 25 and 45. The smaller heap has up to three times as much time in pauses: 30 against 10 ms a second.

The heap is sized by the peak of entries, and G1 hardly shrinks it. With the final code, a replay of 4,000 sites (7.7 million entries, 523 MB live) peaked at 1,690 MB
resident, without links or Raft. It ran under a load average of 227, and took 2.05 cores, with 264 ms of pauses for each second of the log, the longest 187 ms. When
pauses exceed their goal, G1 shrinks the young generation, which promotes the columns below. Whether that happens on an idle machine is not measured; a larger `NewSize` would trade memory for it.

What the collector still copies is the columns of keys and ids, which 38% of the reports replace. To recycle those too, the id would move into the row, and the coordinator's
certificates would find their keys in the `KeyTable`. A snapshot would then have to capture that table.

## Snapshots

A snapshot retains the rows instead of copying them, which takes the protocol thread 10 ms for 4.2 million entries. Another thread encodes and writes one chunk at a time.
`SnapshotSchedule` takes one when the replay would last four times as long as the last snapshot did, or the log has outgrown it. With a fixed 16 MiB, 4,000 sites would write 146 MB every 10 s.

## Keys in the log

A batch has each key's bytes once. Names that an earlier batch had already are 3% of a steady log at 4,000 sites, and 23% of a start (35 of 156 MB), before locators.
A dictionary would make an entry unreadable without the state, so none was built. If it is needed: refer to a key that the ranking's `KeyTable` has by its locator,
resolve all references before the batch is applied, and treat a report with an unresolved one as outdated.

## Real replicas

Two runs of modelled sites against replicas on 8 cores each, with 180 ms round trips, before the last changes above (the skipped keepalives, the bounded pool,
the JVM options and the lookup by hash). At 4,000 x 6 the leader took 3.3 cores and 3.1 GB, and a follower 1.9 cores. At 400 x 100 the leader took 4.2 cores and 3.8 GB.

In their flight recordings decoding was 12 to 18% of the leader's samples, the sums 10 to 18%, and the planner's pass 4 to 7%. *Not expected:* naming the sites that block
an unproved ranking took 17 and 23%. It read the rows of every site, for each of two publications and again at each change of a stale flag. A scope now keeps that result, and reads the key ids first.
