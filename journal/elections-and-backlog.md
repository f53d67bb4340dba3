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
