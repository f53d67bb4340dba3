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

`MembershipTest.interruptedReplacementLosesNoWrite` does this, and both sides acknowledged a write in 16 of 16 runs. In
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

## The test that failed

It was wrong. It required the request to stay pending for 3 s and then succeed, while the new replica got a snapshot but no
appends. Ratis counts a replica as caught up if its periodic check falls within 500 ms of the snapshot's reply. A group of one
that grows to two then needs the silent replica, so the leader rightly steps down and the request ends with an unknown outcome.
In a warm JVM, a commit just after the snapshot postponed that check beyond the 500 ms.

The replacement keeps the faults and the 3 s. It asserts that the new replica stays alive with the old membership, that the
request does not succeed meanwhile, and that the change completes after the heal without being sent again. It passed 16 of 16
runs in a cold JVM and 16 of 16 in a warm one, and failed 8 of 8 with `JoinGuard` disabled.
