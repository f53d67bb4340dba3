# Elections and the backlog of applying

## Problem

In the second [run of 400 real sites](routine-events.md), one pause of the leader ended all answers for 57 s. The log of entries showed why: a follower on a slower machine
had fallen 45 s behind with applying, while its log was complete. It won the election, and served nothing until it had applied 500 entries. Its heartbeats prevented another election.

*Wrong guess:* that an elected replica which is not ready has stopped. My first fix made one step down after 10 s without progress, and would not have helped here, because this one progressed all the time.
The outage of the first run, which I had attributed to [a race of snapshots](bugs/snapshot-during-a-load.md), may have had this cause too.

## Options

| Option | Verdict |
|---|---|
| A follower skips the verifications of superseded batches | Versions are replicated state, so each depends on every verification. Not built |
| The leader waits for its slowest follower | One slow machine would delay every answer. Not built |
| A replica with a backlog never campaigns | If it alone has the last entry, nobody can win until the backlog is gone. Not built |
| It transfers its leadership | Ratis accepts that request only from a leader that is ready. Not built |
| **It campaigns last, and steps down once a majority has its entries** | Chosen |

The backlog is the number of unapplied entries times the recent time for one. Their age would be simpler, but it grows during the election while the work shrinks, and a
restarted replica receives a minute of log in a second.

*Failed:* telling "has a leader" by Ratis's time since the last request. A refused pre-vote resets that too, so the slow replica never got its turn. The probes tell it now.

## Result

`StalledReplicaTest`, with an election timeout of 1 s and a backlog of 200 s: the whole test takes 3 s if the logs are equal, and 13 s if only the slow replica can win.

## A restart without a spare replica

In the third run, one pause of the leader cost 10 s. A replica had been down for 10 s with an intact disk. The leader took a snapshot every 4.5 s and purged its log up to each, so that replica needed
a snapshot of 35 MB, at 8 to 17 MB/s. The pause came during the transfer, and the new leader could commit nothing until it had sent its own from the start.

The log now keeps as many bytes before the snapshot as the snapshot has, which was over a minute there. A fixed number of entries, which is all that Ratis offers, would be seconds
in a steady large cluster or gigabytes during a start. It costs one more snapshot's size on the disk. A replica with an empty disk still needs the transfer.

## Every fault of a replica, and its timers, in release 0.5

Each replica takes a snapshot in the background after 250 ms spent applying entries or 16 MiB of them.
For a large state the limits are four times the last snapshot's time, and about its size (`SnapshotSchedule`). That bounds the replay at a restart.

| Fault | Response |
|---|---|
| Less than 64 MiB free | The replica steps down and refuses Raft requests and reads. It resumes at 128 MiB, and warns below 1 GiB |
| A write of 64 MiB fails, as near a quota. It is tried at the start and once a minute | The same, until the write succeeds. A quota that fills between two attempts fails a write of the log, and the replica exits. Its next start waits |
| A candidate stays in one term for 10T/3, as after a failed write of that term | It becomes a follower, and campaigns again |
| A write of the vote or of the membership fails | The previous vote stays in its file, and the next start takes the membership from the log (`MetadataFiles`) |
| A power loss leaves a log entry with an unwritten sector | The next start truncates the log there. Other damage fails the start: empty the data directory |
| An entry that it committed as the leader is missing or reads as zeros | The start fails. A leader writes `raft/commit-mark` before it applies an entry, and a group's only replica syncs that file |
| Its log ends before its snapshot | The next start deletes that log |
| A sync of the log fails | It exits. Each start writes the log's segments again, because Linux marks such pages clean without storing them |
| It leads other members, and no sync of its log completes for 10 s | It steps down and refuses Raft requests and reads. It resumes when a sync completes, and exits after 60 s without one |
| It leads other members, and applies no committed entry for 10 s | It steps down |
| It would need over 10T/3 to apply its log (`ApplyBacklog`) | It starts no election until no peer has led for 20T/3. If it then wins, it steps down as soon as a majority has its entries |
| It applies nothing, and receives no more of a snapshot or of one append than before, for 60 s, although its leader has applied more, it has committed more, or it leads and has entries to commit | It exits. Time in which repeated entries or chunks arrive and its log is unchanged does not count, for up to 32 MiB |
| A Raft connection to a reachable peer answers no call for 3 s (10T/3, if that is longer) | It renews its Raft connections to that peer, unless it leads, the peer answers its heartbeats, and within 10 s the connection answered a call or the peer received part of an append. The connection that carries a snapshot may be silent for 60 s after each chunk, but only for 30 s after the peer last received part of one |
| Its probes of the leader, or of so many members that it has no majority, fail for 5 s (10T/3, if that is longer) | `/readyz` is 503 |
| It leads and commits nothing for 10 s, while a majority answers its heartbeats and lacks its entries, as when a path drops large packets | It steps down, and starts no election for 10 s (10T, if that is longer). For the next 10 minutes the timeout is 45 s |
| It leads and has no site link for 4 s, while a follower has one and cannot connect to the leader's site port | It transfers the leadership to that follower |
| A peer runs another release | One of the two exits, and says why |

On a slow link the leader keeps sending heartbeats while an entry is under way (`AppendBuffer`), sends that entry again only after 30 s, and
proposes no batch twice while it leads. Reads get 503 while a barrier waits behind such an entry. Ratis also sends a follower's missed entries again for each late refusal of an
earlier request, so a catch-up on such a link can take several times as long as its bytes need.

Beside Raft's own calls, replicas exchange JSON over gRPC on the same port. Unknown fields are ignored, so releases can mix.

| Call | Purpose |
|---|---|
| `Probe` | Once a second: term, log position, bytes received of large appends and snapshots, fence, membership, format versions, and the peers whose history it has |
| `Read` | Confirms a read. Once a second it also tests Ratis's own connections, which a firewall would otherwise drop as idle |
| `Submit`, `SetMembers` | Forward a command to the leader |
| `Call` | Forwards a count query to the leader, asks a follower whether it can relay, and copies history |

### Timing

`--election-timeout` is T, 300 ms by default. Keep the replicas within a few milliseconds of each other, or raise it.

| Event | Time |
|---|---|
| Heartbeat | every T/3 |
| A follower asks the sites for copies of their reports | after a silence of T/2, or 20 ms more than any of the last 1 to 2 minutes that caused no election |
| A follower starts an election | after a silence of T, and T/3 more for each follower with a lower id; after a failed election, 2T/3 to 10T/3 |
| A follower grants a pre-vote | after a silence of 2T/3 |
| A leader steps down | after 5T/3 to 10T/3 without a majority |
| A read that cannot be confirmed gets 503 | at once if no leader is known, otherwise within 10T/3 |

| Property | Test |
|---|---|
| A write survives an old or empty disk, and is lost with the override | `RestartGateTest` |
| A restored replica does not follow a deposed leader | `RestartGateTest.oldDiskDoesNotFollowADeposedLeader` |
| A restart needs no dead peer, and an outdated record is ignored | `RestartGateTest`, `SharedMemoryRecordTest` |
| A disk from a group of one holds no election | `RestartGateTest` |
| A start of the whole group waits for a majority of the sites, and a restored one for all | `RollbackTest`, `GroupStartTest` |
| Which peers are enough | `FenceTest` |
| A minority serves no read | `RaftReplicaTest` |
| Replacement after the log was purged; refused changes | `MembershipTest` |
| An interrupted change loses no write and leaves a leader | `InterruptedMembershipChangeTest`, `NonMemberVoterTest` |
| Streams send only confirmed versions | `StreamHubTest` |
| An acknowledged entry is synced, and no vote overlooks it | `AppendGuardTest` |
| Every installed snapshot is loaded | `SnapshotTransferTest` |
| Full and stalled disks, and failed writes of the term | `DiskFaultTest`, `LogSyncMonitorTest`, `QuotaProbeTest` |
| A failed transfer of a snapshot is repeated | `SnapshotTransferTest` |
| Silently dropped connections are renewed, and a slow snapshot's is kept | `DroppedConnectionTest`, `SnapshotFlowControlTest` |
| A follower outlasts repeated entries, and a stuck one exits | `ProgressWatchdogTest` |
| A replica that applies slowly or not at all holds up no failover | `StalledReplicaTest` |
| Link faults that let heartbeats pass | `PartialLinkFaultTest`, `CommitStallMonitorTest`, `SitePortMonitorTest` |
| An interrupted write is removed, and damage to a committed entry is refused | `TornLogTailTest` |
| Entries, snapshots and peers' calls keep the released bytes | `FormatTest` |
| A deleted ranking's keys leave every replica's disk | `DeletedRankingTest` |
| History survives failover and an empty disk | `CoordinatorServerTest`, `HourFilesTest` |
