# A follower that could not call the leader was ready

**Found by.** A model checking clients' histories under network faults.

**How it showed.** A firewall dropped a follower's connections to the leader's Raft port, and passed the leader's own. Every read got 503,
and `/readyz` stayed 200.

**Cause.** Readiness needed only a known leader, which the heartbeats supply. A read needs the follower's own call to the leader.

**Fix.** A replica is not ready once its probes of the leader have failed for 5 s. The same holds for the probes of a majority, which a
read in a group of five needs too.

**Cost.** `/readyz` is still 200 for those 5 s. A shorter timeout would fail it on a busy host whose reads succeed.

**Test.** `PartialLinkFaultTest.followerIsUnavailableWhileItCannotCallTheLeader` and `followerOfFiveIsUnavailableWhileItCanCallOnlyTheLeader`.
