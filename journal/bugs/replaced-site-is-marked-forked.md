# Replacing a mirrored site marked it `forked`

**Found by** a model testing the site's storage.

**How it showed.** A site is cut off from its mirror between a frame and its confirmation, and is replaced. Every answer was `degraded`
until a reset, although all acknowledged events were counted.

**Cause.** The new process had restored the unconfirmed frame, and named its last event in a `ForkCheck`. The old process had written
that frame but not applied it, and compared with its applied watermark.

**Fix.** An event of the running process's own incarnation is never a fork, since only that process can have written it. This needs no second watermark, which was the first idea.

**Cost.** None.

**Test.** `ConfirmationTest.copyWithAFrameThatTheRunningProcessHasNotAppliedIsNoFork`.
