# A command that had timed out ran later

**Found by** a model testing the operator's tools.

**How it showed.** `rankings delete` timed out at a paused follower. The operator repeated it at the leader, and created the ranking again. The follower resumed,
read the old request, and deleted the new ranking.

**Cause.** A replica ran a command although its client had closed the connection. That held for every admin command.

**Fix.** After the barrier, just before it submits a command, the replica checks that the connection is still open. So does `replicas force-recovery`, which has no barrier.
A command thus starts only while its client waits.

**Rejected.** A ranking id or generation in the request would protect neither `curl` nor the previous release's commands. A deadline would depend on the client's clock.

**Cost.** A client that half-closes its connection after an admin request, as `nc -N` does, gets 400.

**Limits.** A proxy that keeps its connection to the replica open after its own client has left hides the timeout. A pause between the check and the submission is not detected.

**Test.** `AdminApiTest.doesNotRunACommandWhoseClientClosedTheConnectionDuringAPause`.
