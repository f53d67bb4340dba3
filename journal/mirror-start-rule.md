# What a mirrored site must know before it starts

A site acknowledges with its own disk and one of two mirrors. After a restart it cannot see whether its disk was restored
from a backup, and the newest acknowledged events may then be on one mirror only.

## Whom to consult

| Option | Result |
|---|---|
| The first mirror that answers | Loses events. Planted in `MirrorModelTest`, where the first few seeds find it |
| Ask the coordinator whether the log is current | Not built. It knows only the last report, so it misses up to a tick of acknowledged events |
| Record on mirror A that mirror B is out, and then start with A alone | Not built. It is safe only if B can return only with A's consent, so a site whose A dies before B returns would stop. It moves the outage from a restart, where an operator is usually present, to a running site |
| **All mirrors, with an explicit override** | Chosen. It is the rule that coordinator replicas follow too |

The override is a command, not a flag, because a flag stays in the config file and is still there on the day of the disk
loss.

## Logs that diverge

A mirror can be one unacknowledged frame ahead of a site that lost power. Truncating the mirror would need a proof that the
frame was never acknowledged, which a rolled-back site cannot give. The site fetches the frame instead. All logs then stay
prefixes of one sequence, and the storage needs no truncation. What remains (a backup with frames that were later lost, a
skipped mirror) is shown as `conflict` and left to the operator. The cost is a rare manual step; the gain is one invariant
that the receiver checks by itself: a log is replaced only by a log that contains it.

## Fencing

A site whose machine is replaced may only have been cut off. Without fencing, the old and the new process each acknowledge
through a different mirror; the model finds two batches at one position.

1. *Epoch from the wall clock, raised if a mirror has a higher one.* Safe, but seed 22 ended with a running site locked out
   of its only mirror: the model gives each process a random clock.
2. *Wrong guess:* that a dead process's hello was still in flight. A mirror now closes its other connections when it accepts
   a hello, which removes that case, but seed 22 still failed. The log showed the mirror's epoch going back to an earlier
   value: its disk had been emptied, and later restored from a backup with a higher epoch than the site had used since.
3. **The site keeps its epoch on disk too.** No clock is used. An empty site pays one reconnection. Seeds 1,000 to 21,999
   pass.

## What the model did not cover

Three faults were found by reading the code, each shown by a test before its fix.

| Fault | Why the model missed it |
|---|---|
| A site died while it installed a mirror's copy, and then ran without `--mirror`. The next start with mirrors completed the installation, which deleted the events acknowledged in between. Every start now completes it first | It never runs a site without mirrors |
| A superseded process sent its log to an emptied mirror, which put that mirror in conflict with the new process | It has one data loss a round, and ends the old process with the round |
| A rolled-back mirror was `in_sync` before it had caught up, if it had lost less than 2 s of log | It reads the states only when all is idle |

A fourth, a replaced process that acknowledges through an emptied mirror, has [its own page](mirror-fencing.md).
