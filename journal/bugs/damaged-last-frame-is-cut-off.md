# Damage to a site's last acknowledged frame can be cut off as a torn write

**Open.** A fix was written, and is reverted.

**Found by** a model reading the storage's documents.

**Symptom.** After a power loss, a damaged last frame is cut off without an error, although it was acknowledged.

**Cause.** The commit mark, which tells damage from a torn write, is never synced. It can be as old as the kernel's last writeback.

**Attempt.** Commit f14faac syncs the mark after each sync of the log, before the acknowledgement. Its test passed, and it needs no new format.
It costs a second sync for each commit, at sites and mirrors, which was not measured.

**Why it is reverted.** The added sync shifts the simulator's schedule, and seed 150 then meets another open bug: a connection that was dropped
silently is found by a probe, and its replacement takes 0.7 s inside a check of freshness. The only quick way to pass was a longer deadline in
that check, which would hide the other bug. The dropped connection must be fixed first; f14faac then applies again.

**Test.** `checks/known-bugs/operator/damaged-last-frame-is-truncated`, which is expected to fail.
