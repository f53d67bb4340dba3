# Fencing when a mirror loses its disk

The fence against a replaced site process was the epoch on each mirror's disk. A mirror that was emptied or restored accepted
the old process again, which then acknowledged events that its successor lacked. `MirrorFencingTest` showed it for one and
two mirrors and for empty, old and recent disks. `MirrorModelTest` had missed it because it had one data loss a round.

## Options

| Option | Result |
|---|---|
| Acknowledge with both mirrors | Not built. One failed mirror would stop ingest |
| Distrust a mirror whose log is shorter than what it had confirmed | Not enough. A backup taken while the old process was cut off has every frame, and lacks only the new epoch |
| Distrust every new connection until the other mirror answers | Not built. With one mirror down, a reset connection to the other would need an operator |
| Ask the coordinator | Not built. A new process acknowledges without the coordinator, so the coordinator may not know of it and its answer proves nothing. Making it a proof means that no site starts during a WAN outage |
| Identify the directory by inode or change time | Not built. A block-level snapshot keeps both |
| **Distrust every new mirror process until all mirrors confirm the epoch and one has kept its log** | Chosen. The mirror reports a random process id; a process keeps its epoch in memory, whatever happens to the connection |

An unverified mirror gets no log. Otherwise the old process would put it in conflict with the new one, and would refill it
so that it looks intact after its next restart.

## The start needs a second round

The other mirror's confirmation alone is not a proof. The new process consults mirror 1; mirror 1 is emptied; the old process
reconnects, and mirror 2 rightly confirms the old epoch; the new process consults mirror 2 and starts, not having noticed that
its first connection is dead. Each then acknowledges through one mirror. A start therefore repeats the check on all mirrors
after the last has answered. There is then a moment at which all hold the new epoch, and any disk loss that matters is later.

## Cost

One LAN round trip for each start and each mirror restart, with 9-byte messages; nothing in the steady state or on the WAN.
No single fault of a site with two mirrors needs an operator. Two cases that recovered by themselves now wait:

- A mirror restarts while the other is down. Trusting it when its log looks complete would keep that availability, and leave
  the loss open for a recent backup, which is one lost disk and so within the fault model.
- The only mirror, or both, return without their logs. The old and the new process see the same thing then, and no node is
  left that knows which is which.

Both end with `mirrors skip`. `MirrorIT`, `MirrorModelTest`, the simulator and `checks/promises` take that step in these cases only.

## What remains

A site's only mirror, restored from a backup with every confirmed frame, is the same to the old process as that mirror
restarted. Closing it would take an operator at every restart of that mirror. A second mirror closes it.

## The model

The first version of the new round passed 200 seeds on the faulty code. It found the loss, at seed 26, once the replacement came
early in the round, the mirror restarted at once, and the new process was usually partitioned after the disk loss. A mirror
that hides its restart is now a planted bug.

*Wrong guess:* that an operator is needed only if every mirror has lost its disk. In 3 of 2,500 seeds one mirror lost its disk
and the other restarted before its first copy was complete. The site cannot tell that from two emptied disks, and rightly waits.

Seed 309488 of the fault simulator stalled for another reason. A site's only mirror was rolled back behind a slow link, and the
site found it `unverified` after the answer was live again, when the simulated operator had stopped looking. The site waited
as documented. The operator now goes on checking the mirrors until the run ends; no deadline changed.

An independent review confirmed that, but found the new test weaker: after one disk loss the operator skipped every 4 s for
good. A planted site that waited again after each skip failed 10 of 2,000 seeds, against 59 before. The operator now skips
once for each lost disk, which restores the 59, and an ignored skip is a planted bug. A site that acknowledges without its
mirror after a skip escapes the simulator in every version; `MirrorModelTest` catches it.

## Rules in release 0.5

| The mirror stays `unverified` because | Way out |
|---|---|
| The site reaches no leader | Restore that link |
| The other mirror is down | Start that one, or skip the check |
| The only mirror, or both, returned with an old or empty disk | Skip the check |
| One lost its disk, and the other restarted before its first copy was complete | Skip the check |

The mirrors fence off the old process, and the coordinator does if they lose their disks, because it has committed the new one.
Still stop the old process as soon as you can. If the new one starts with `mirrors skip`, or without `--mirror`, while the old one
still reaches the omitted mirror, the two can acknowledge different events. The result is a `conflict`, and the events cannot be merged.
