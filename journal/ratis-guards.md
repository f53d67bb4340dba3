# Guards against faults of Ratis 3.3.1

## Problem

Five faults of Ratis 3.3.1 are fixed upstream, but in no release. One of them lost a committed `sites reset` in 2 of 5 tries
with message loss and a delayed thread. Each was read in the source and in its upstream fix.

| Fault | Effect here | Guard | Test that fails without it |
|---|---|---|---|
| RATIS-2644: an append changes the log after the lock of its term check is released | A follower acknowledges an entry, and also elects a candidate that lacks it | Raft requests run one at a time, and the append stays on the request's thread. A reply from a past term becomes a refusal | `AppendGuardTest`, first test |
| RATIS-2906: after a truncation, the old indexes still count as synced | An entry is acknowledged before its sync | A reply waits until the flush index has reached its entries | `AppendGuardTest`, second test |
| RATIS-2902: a snapshot's installation drops the queued writes | Their request never ends, and a follower with an open request starts no election | The snapshot waits for the queued writes | `AppendGuardTest`, third test |
| RATIS-2645: a candidate's failed write of its term ends its election thread | The replica never campaigns again | A candidate that stays in one term for two election timeouts becomes a follower | `DiskFaultTest` |
| RATIS-2761: the election thread locks the wrong object | See below | None needed | |

RATIS-2761 lets a replica raise its term while it handles a vote. In each interleaving, the handler also stops the election,
so the vote for itself is never counted. The two writes of `raft-meta` can collide: a failed one is RATIS-2645, and an
older one that stays on disk is an old disk, which the restart gate covers.

For whatever is left, a replica that follows a leader but applies nothing for 60 s exits.

## Four later reports

Each was read in its upstream fix, and in the source of 3.3.1.

| Fault | Effect here | Result |
|---|---|---|
| RATIS-2834: a transfer of leadership that fails at once stays pending | The leader refuses every write until an election, and keeps sending heartbeats. `replicas set` and a leader that no site reaches both transfer. It needs the request to the successor to fail before the next statement runs | `TransferGuard` clears it. `RaftReplicaTest` forces that order with a direct executor. Stepping down instead needs no reflection, but costs an election |
| RATIS-2646: a leader steps down only some time after it has seen a higher term | None. It matters to Ratis's leases and reads, and `ReadIndex` asks a majority for its terms itself | No guard |
| RATIS-2821: an append reads the follower's next index twice | An assertion rejects the inconsistent append before it is sent, and Ratis restarts that appender | No guard |
| RATIS-2659: exceptions from a peer are deserialized without a filter | Needs a coordinator's key | `jdk.serialFilter` in `conf/jvm/coordinator.options` |

`ratis-thirdparty-misc` is set to 1.1.2, with Netty 4.1.141 and gRPC 1.82.4 instead of 4.1.136 and 1.82.1. The guards that replace
Ratis's behaviour are in `coordinator.replication.patch`, whose `package-info.java` lists their upstream issues.

## Options for RATIS-2644

| Option | Outcome |
|---|---|
| Check the term again before the reply, as upstream does | Not enough by itself, from the source. The delayed append can still run after the next leader's, and truncate its entries. Ratis also takes an append in flight at the same index for the same append, whatever its term |
| Hold a vote until the replies of earlier appends are sent | A closed stream sends no reply, so the vote would wait for ever |
| **One lock around Raft's requests, with `append-entries.compose.enabled=false`** | Chosen. That setting exists to order concurrent appends, which the lock does too |

The first version compared the current term with the reply's, and refused the first append of every term: Ratis fills the reply
with the term from before the request.

For RATIS-2906, `force.sync.num=1` would also do, at one sync for each entry of a catch-up. The first two tests of it passed
without the guard, because the log's thread kept up and synced each append alone. The test now holds that thread.

## Full disks

Ratis never writes again after a failed write, so all replicas exited when their disks filled together. Restarting Ratis within
the process would go through a close path with a known deadlock (RATIS-2719). Instead a replica checks the free space every 10 ms.
Below 64 MiB it steps down, refuses Raft requests and reads, and waits for 128 MiB. A limit that the free space does not show, such
as a user's quota, still ends in an exit.

## Torn writes

The promise check's power loss left the leader's last write with its first sector unwritten and the next two written. Ratis refused the
log on every start: "Read extra bytes after the terminator". A power loss of all replicas could have done that to a majority. Earlier runs
missed it, because the kill must fall between a write and its sync; a load average of 120 lengthened that interval.

| Option | Outcome |
|---|---|
| The operator empties the directory | Needs a person after a power loss, and a majority of intact logs |
| Ratis's `corruption.policy=WARN_AND_RETURN` | One line. From the source, it truncates at any damage, in closed segments too, so one changed byte would drop a single replica's committed commands |
| **Truncate the open segment if its first invalid entry has a sector of zeros** | Chosen. Ratis preallocates zeros, so that is what an unwritten sector holds |

A synced sector that a disk later returns as zeros looks the same, as does a damaged length that reaches into the preallocated zeros. The
replica then has an old disk, which the restart gate covers unless it is the only replica.

The check then blocked the syncs before each power loss, and found two more faults within minutes. Both failed every later start.

| Fault | Guard |
|---|---|
| A replica is killed between a write and its sync. After its restart Ratis reads the entry from the page cache, and closes the segment unsynced. A power loss then leaves a gap in the log; all three replicas lost a committed entry | Every file of Ratis is synced at the start |
| Ratis replaces the snapshot directory before anything syncs the leader's snapshot | It is synced in `pause`, which Ratis calls just before |
| From the source: between that replacement's two renames there is no snapshot directory | The start moves the old one back |
