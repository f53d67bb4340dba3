# The time of stored answers

## Problem

History took its times from the leader's wall clock, and expired by the lesser of that and the replica's own. On the leader those are one
clock. With three real replicas and libfaketime on 15f7ca6, a step of -60 s changed what `history?at=` gave for a past time, and +40 days
for 20 s deleted the leader's history and left a file for February on all three.

## Options

| Option | Why not |
|---|---|
| Never store before the newest answer | One answer from 40 days ahead would stop the history for 40 days |
| Keep the newest 720 files, whatever the time | After an outage, client addresses would outlive the retention |
| Ask the other replicas for their clocks | A cluster can have one, and their answers are not in the log, so replicas would store different samples |
| Follow the sites' median | With one site, its wrong clock would be the history's |
| **Run on the leader's monotonic clock, and accept a step only when the sites share it** | Chosen. Both inputs are in the log |

A new term has a new monotonic clock, so the time is unknown for the 5 s in which the sites' offsets arrive. If they then disagree with the
leader, the time that continues the last term wins. A step that all nodes share is followed, but expires nothing for an hour.

The same two steps now change no stored answer. An answer's own `as_of` and `version` still show the leader's clock.

## Which answer belongs to a minute

The sample was the first answer after the minute, so `at=19:40` found that of 19:39. Storing that answer under 19:40 would return an `as_of`
later than the time asked for. The sample is now the last answer before the minute, under the minute's time. That also makes equal times
collide, where the first one stays, and makes the sample at a boundary the old period's last view.
