# Changing the membership

## Problem

`joiningReplicaSurvivesASilentLeaderAfterItsSnapshot` failed once in CI. I guessed at an overloaded machine. Run alone, in a cold
JVM, it failed 16 of 16 times; after other tests in the same JVM it passed 8 of 8.

Its log showed a second, worse thing. The leader was elected again while its joint membership was uncommitted, and its first
entry then held only the new membership. In Ratis 3.3.1, `LeaderStateImpl.StartupLogEntry` copies the current peers and drops
the old ones. Joint consensus is safe only if the joint entry commits first.

For a replacement of C by D, that allows this:

1. Leader A appends {A, B, C} + {A, B, D}. Only D receives it.
2. A loses its majority, and is elected again with B's vote. It appends {A, B, D} and commits that with D alone.
3. B and C, which know only {A, B, C}, elect a leader too.

A test does this (now `replacementLeavesOneMajority`), and both sides acknowledged a write in 16 of 16 runs. In
production, two leaders would have published different content under one version. The simulator runs no Ratis, and no process
test injected a fault during a replacement.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Patch `StartupLogEntry` | A private class of the library, so a fork to maintain |
| Refuse votes while a joint membership is in the log | A leader failure during a change would then stop the group for good |
| Refuse every request that differs by more than one replica | Safe, but the operator must then order the steps, and a wrong order loses the majority |
| **The leader splits the request into steps of one replica** | Chosen |

Majorities of two memberships that differ by one replica intersect, so such a step needs no joint phase. It does need a
leader that has committed an entry of its own term, and a committed previous step; Ratis checks both. Each step is a
compare-and-set, so two concurrent requests cannot combine into a larger one. With that, the test passed 16 of 16 runs.

The cost is that a failure can leave an intermediate membership, such as four replicas. The same request continues from there.

Ratis had refused a request in which half or more of the replicas were new. Single steps pass that check, so one replica can
now grow to three with one command. It had also stopped three new replicas that formed their own group from being added, but
never one. The leader now probes each new replica first, and refuses one with another origin or with no current member among its peers.

## What the first version missed

It added first and removed last. An independent review then reproduced four faults, of which I had introduced the first.

| Fault | Cause | Fix |
|---|---|---|
| No leader, for good, if the new replica restarts while it replaces a dead one | Four members, one dead, need the new one's vote. Ratis starts a replica that its own log does not fully include in a state that refuses votes | Unreachable replicas leave first. And such a replica is started as a voter |
| A restored replica loses a write after an interrupted removal | The new leader's first entry makes the uncommitted membership look stable, so the fence did not ask the removed replica | A report includes the old half of any uncommitted joint entry |
| The same after an interrupted growth from two | The other member had only voted, and knew nothing of the third | Two members give no fence unless a log has an entry of their highest term |
| No leader, for good, if the leader alone holds its own removal from a group of two; none until a restart if a follower holds its removal | Ratis closes a candidate that is no member | The leader transfers its leadership first. A non-member does not stand, and so stays to vote |

Starting as a voter calls a private method of Ratis by reflection. A made-up heartbeat would also end that state, but would name
a false leader, and the true one of that term would be refused. `replicaThatRestartsDuringItsAdditionVotes` guards the call
against an upgrade of Ratis. At first that test passed without the call, because the leader had not stepped down yet.

Repeating the new tests showed two more. In 1 of 4 runs nobody was elected for 60 s: the new replica could not win, since the
followers did not know it, but each of its pre-votes reset the timer of the old leader, who could. It now defers to an old
member whose log is as long. In 2 of 24 the transfer failed, because the leader appended a commit marker after it had told the
successor to stand; the transfer is now repeated.

A second review showed that this deferral could itself stop the group, in 11 of 19 runs with a leader that went silent. A
Ratis replica whose timer expires during a pause stays a candidate without an election, also after the resume. I had seen that
and judged the window too narrow, because the tests' partitions fail a probe at once, and a silent leader takes 1 s. A resume
now makes it a follower again, by a second private method (`ElectionSwitch`); with that, 0 of 34 runs stalled.

The first review also found my first test flaky on overloaded cores: the leader could step down before it had appended the change.
The tests now cut the appends at the joint entry itself, and use an election timeout of 1 s.

Left: after the interrupted growth and the restore, the write is safe on the third replica, but the other two refuse to vote for
a stranger. That group needs a rebuild, which loses no event.

## The test that failed

It was wrong. It required the request to stay pending for 3 s and then succeed, while the new replica got a snapshot but no
appends. Ratis counts a replica as caught up if its periodic check falls within 500 ms of the snapshot's reply. A group of one
that grows to two then needs the silent replica, so the leader rightly steps down and the request ends with an unknown outcome.
In a warm JVM, a commit just after the snapshot postponed that check beyond the 500 ms.

The replacement keeps the faults and the 3 s. It asserts that the new replica stays alive with the old membership, that the
request does not succeed meanwhile, and that the change completes after the heal without being sent again. It passed 16 of 16
runs in a cold JVM and 16 of 16 in a warm one, and failed 8 of 8 with the guard against its candidacy disabled.

## Rules in release 0.5

`replicas set` changes one replica at a time, because a new Ratis leader abandons a joint membership before it is committed. It
removes replicas that have been silent for 2 s, adds the new ones, and then removes the others. A leader that leaves first transfers its
leadership. A new replica starts with an empty directory, and counts toward no majority until it has the leader's snapshot or
is within 1,000 entries. A removed replica answers reads with 503 until it is stopped or exits.

A running replica is removed only when a majority of the remaining ones is reachable, and each of those has copied its
history. If the copy takes more than 20 s, the command
ends with 504 while the old and the new replicas are members. To give up the history of a replica that cannot read it, stop that replica.

The change is refused, with no effect, if the new membership would have no reachable majority, if a new replica does not
answer within 15 s or belongs to another group, or if it gives an id another address. Ratis keeps an id's first address until its process
ends, so give a replica on a new host a new id. After a leader change or 25 s, the outcome is unknown (504): the change can
have stopped at any step, or still be running. Run the same command again.

A step takes milliseconds. If the leader fails within one, a majority of both the old and the new membership elects another. The added
replica can have the only log that may win, so a replica whose log lacks the addition votes for it too (`NonMemberVoter`).
