# No leader after an interrupted addition of a replica

**Found by** a model that reviewed membership changes.

**How it showed.** The leader failed while it added a fourth replica. The three others elected nobody until it returned.

**Cause.** The new replica had the longest log, so only it could win, and it needed the vote of a follower that had not received its addition.
Raft grants that vote. Ratis refuses every candidate outside the voter's membership, and the restart gate had no address at which to ask for its fence.

**Fix.** `NonMemberVoter` grants the vote if the candidate's log is ahead and its term is later than the voter's. The gate takes the address from a peer's report.

**Rejected.** Passing the request to Ratis under a member's id needs no private method, but could give two votes in one term.

**Cost.** Three more private methods of Ratis. A voter of release 0.3 still refuses. An interrupted growth from two replicas that is followed by a restore still needs a rebuild.

**Test.** `NonMemberVoterTest`, which has the set-up of the test that asserted the bug.
