# A replica that was being added exited with "Expected authority at index 2"

**Found by** the promise check's `membership` scenario, in one of three runs.

**How it showed.** The new replica exited as soon as it heard from the leader, and `replicas set` failed.

**Cause.** The leader was the replica to be replaced, so it was not in the new one's `--peers`, nor yet in its log. A call to the leader
then had an empty address, for which gRPC throws instead of failing the call.

**Wrong guess.** That an old membership in the replayed log had a peer without an address.

**Fix.** A call to an empty address fails as unavailable, which its callers handle.

**Cost.** None.

**Test.** `PeerClientTest`, which gives the same message without the fix.
