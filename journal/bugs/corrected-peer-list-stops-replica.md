# A new replica did not start after its peer list was corrected

**Found by.** A model testing upgrades and replica membership.

**How it showed.** Every start ended with Ratis's `Conflicting bootstrap configuration`.

**Cause.** Ratis stores the peers of the first start, and refuses other ids until it has applied a membership.

**Fix.** Each start deletes that file. It only repeats `--peers`; the term, the vote and the log stay.

**Cost.** None.

**Test.** `MembershipTest.replicaWithAnEmptyLogTakesCorrectedPeers`.
