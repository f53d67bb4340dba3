# A leader could exit when it was deposed

**Found by** `SecondProcessIT`, once, at a load average of 300.

**Symptom.** The coordinator exited with "currentTerm: expected == 20 but computed == 21".

**Cause.** Each round of probes asks Ratis which followers answer. Ratis reads the leader's state, and then asserts that its term is the
current one. It takes no lock, so a step-down between the two fails the assertion, and any exception of that round ends the process.

**Fix.** `RaftNode.isReplicatingTo` takes that failure as the end of the leadership. Taking Ratis's lock would also do, but a stalled disk
can hold it, and the same thread runs the watchdog.

**Cost.** None.

**Test.** `RaftNodeTest`, which raises the term under a leader's state.
