# The restart gate

## Problem

A replica that returns with an old disk can lose a committed write. Commit on A and B while C is down, stop A, restore B from
a backup and start B and C: they elect a leader without the write. `RestartGateTest.forcedRecoveryServesWithoutTheMissingReplica`
reproduces this with the gate overridden. The replica is not told of the restore, and a restart of all replicas must still
come up without an operator.

## Options

These were judged from the Ratis 3.3.1 source; only the last was built.

| Option | Why not |
|---|---|
| Rejoin under a new id after every restart | Needs a live majority, so a restart of all replicas never ends |
| No vote until caught up | The same deadlock: with no leader, nobody catches up |
| Start as a listener | The stored membership overrides the start-up role |
| A first-election timeout of an hour | The timer thread keeps sleeping after the gate opens, and blocks the next election |
| Pause elections through the admin API | Possible only after the start, which is a race, and a paused candidate stays one after the resume |
| Start Ratis twice, first without elections | Doubles the replay, and goes through a close path with a known deadlock (RATIS-2719) |
| Wrap the outgoing RPC layer | `GrpcLogAppender` casts it to a final class |
| **A fence, enforced on incoming requests** | Chosen |

The fence is the highest term and the newest log position among enough peers. The replica votes as if that log were its own,
so it can vote safely before it has caught up. [docs/internals/replication.md](../docs/internals/replication.md) has the argument.

## What the first design missed

- **A candidate's vote for itself** passes no interceptor. A restored replica could win a term in which it had already voted
  for another. Each voter now asks the candidate for its fence, at the cost of one more round trip in each vote.
- **Three of four peers are not enough by themselves** in a group of five. The unheard one may be the leader, with an entry
  that only it and the restarted replica held when the others answered. The leader of the highest term must be among them.
- **A disk from before a rebuild** has terms and indexes that can match the new log by coincidence. The stamp of the first
  entry now identifies the group.
- **An idle leader does not repair a shortened log** (RATIS-2523), so a recovering replica submits barriers until it applies one.

## Cost

A killed replica was ready again after 3.9 to 4.4 s in six runs with 400 sites on an idle VM, JVM start included. In one
first start, the fence took 0.3 s after the process listened. A replica of three that restarts while another is down waits.

## Rules in release 0.5

Without the record, one peer's report is never enough in a group of three, because that peer may be a deposed leader.

If that membership is the replica alone, no peer has witnessed whether the group has grown since. The replica then needs the reports of
all its `--peers`. If they name no other replica, it listens for 10T/3, and stays unfenced if a leader sends it an append. It needs
no votes either, so its elections are paused until it has a fence and a log that reaches L.

| Case | Result |
|---|---|
| A replica of three starts without its record while another is down | It waits, so the group has no majority. Start the other, or use `replicas force-recovery`, which takes the fence from whoever answers. That can lose commits if the disk is old |
| A replica of two starts without its record, and neither log has an entry of the highest term | It waits, since a third replica may have been added in that term. Use `replicas force-recovery` if its disk is intact. If it was restored and a third was being added, no leader is elected: rebuild |
| A group of one restarts with other replicas in `--peers` | It waits for them. Start them, remove them from `--peers`, or use `replicas force-recovery` |
| The disk and the `--peers` of a former group of one are restored together | It waits for a complete `--peers` if the leader reaches it within 10T/3. Otherwise this is not detected |
| A virtual machine is restored with its memory | Its record is trusted until its clock is corrected. A start in that time, while a peer is down, can lose commits |
| First start | Every replica must be up |
| A majority of the disks is empty | No leader is elected, since Ratis counts no vote from an empty log for a log with commits. Empty the rest and rebuild |
| A majority of the disks is restored from backups together, or that of a group's only replica is | Its later entries are lost. The sites return their rankings, resets and merges: see below |
| A disk from before a rebuild, or from another cluster | Detected by the stamp of the log's first entry. That replica waits, as does any that restarts meanwhile. Empty its data directory |
