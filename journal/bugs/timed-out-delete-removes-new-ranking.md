# A command that had timed out ran later

**Found by** a model testing the operator's tools.

**How it showed.** `rankings delete` timed out at a paused follower. The operator repeated it at the leader, and created the ranking again. The follower resumed,
read the old request, and deleted the new ranking.

**Cause.** A replica ran a command although its client had closed the connection. That held for every admin command.

**Fix.** After the barrier, just before it submits a command, the replica checks that the connection is still open. So does `replicas force-recovery`, which has no barrier.
A command thus starts only while its client waits.

**Rejected.** A ranking id or generation in the request would protect neither `curl` nor the previous release's commands. A deadline would depend on the client's clock.

**Cost.** A client that half-closes its connection after an admin request, as `nc -N` does, gets 400.

**Behind a proxy.** One that keeps its connection open after its own client has left hid the timeout. The same check now fails with 503 if the process was paused for 2 s or more, after the request
was read or in the 5 s before (`PauseDetector`). The cost is that admin commands must be repeated for those 5 s. `PausedCommandIT` shows it.

**At a site.** `mirrors skip` had no check at all. It now has both, made once the writer thread is responsive (`MirrorApiTest`). A merge's steps have none: a late step is one whose reply was lost.

**Limits.** A request that a proxy or the network itself delays cannot be told from a new one (`operator/delayed-command-runs-after-its-timeout` in `checks/known-bugs`). A pause between the check and the submission is not detected.

**Test.** `AdminApiTest.doesNotRunACommandWhoseClientClosedTheConnectionDuringAPause`.
