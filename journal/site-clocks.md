# The time of an event

## Problem

A site gave each batch `System.currentTimeMillis()`, and used it for events without a time and as the cap of the others. With
libfaketime on a real site and a 10 s window (release 0.2.0), the answer was `live` and wrong after each step was undone:

| Step for a few seconds | After 8 s | After 14 s |
|---|---|---|
| +1 h | Right | The events were still there |
| -1 h, -5 s | The events were gone, also those with their own correct time | Right |

The site was stale only while the clocks differed, and the damage came later.

## Options

| Option | Verdict |
|---|---|
| Always use the leader's clock | One step of the leader's would damage every site, and a site must accept events without a leader |
| Refuse events while the clocks differ | A wrong leader would stop all ingest |
| Keep the wall clock, and flag the window afterwards | A five-second step would flag a 7-day window for a week |
| Drop panes in the future | The answer would no longer be exact over its stated positions |
| **Monotonic clock plus an offset that changes only when both wall clocks agree** | Chosen. The monotonic clock is the third vote |

The same runs now give the right answer in all six cells.

## Before the first agreement

Two clocks that differ give no majority. The leader's is taken, because all other sites check it and a site without NTP is the
common case. My first version always took it. But a site knows only a lower bound on the leader's clock, and a first schedule that
is delayed by a few seconds, as in a reconnect storm, would have moved a right clock. So a leader that seems up to 60 s behind is
ignored.

## What counts as damage

An event with a wrong time is on the wrong side of the window's start only while the start lies between its given and its true
time. Flagging just those starts makes a 3 s error cost a 7-day window one step at most, and usually nothing. The range is kept
for each ranking, so a new ranking starts clean, and a merge carries it along.

## Times that no process has checked

The simulator, checking against the true time, failed 31 of 200 seeds before this work and 9 of 600 after it. In six, a process with a wrong
clock ended before its first agreement, so its range was lost with its memory. The log now keeps that range. Treating every such range as
wrong would make each site that restarts twice during a coordinator outage stale an hour later, so only a range that is impossible counts.
The other three were a merge that waited hours for a window whose start was in the future; the other rankings no longer wait for it.

## Errors below the tolerance (0.5.0)

A site's clock could be 2 s wrong without any sign. The plan was to measure the round trip by an echo, and to clamp the event time into the resulting
interval of the leader's clock. I did not build the clamp. If every machine is equally likely to be 1.5 s wrong, it trades 400 chances of moving one site's
events for one chance of moving those of all 400, so the expected damage is the same, and the worst case is larger.

The error is published instead. It needs no echo, because the age of a report already bounds how late the site reads the leader's clock. With a round trip of
300 ms, errors of -1,500, 700 and 1,500 ms show as -1,350, 550 and 1,350, and 300 ms does not show (`SiteClockTest`).

The late stale flag had another cause. During a slew, each new schedule's baseline was measured from ages that had already fallen, so the gain became part of
the round trip for good. The leader now keeps the round trip from before the gain, until the ages are steady and a last schedule has set the clock back.

## Rules in release 0.5

The age of a report on arrival is one round trip, so measuring it costs nothing. When it changes by 40 ms for four ticks,
the leader sends a new schedule, which corrects drift. That schedule may itself be delayed, so it also says by how much the
site may set its bound back.

| case | what happens |
|---|---|
| The site's and the leader's wall clocks differ by over 2 s | The start follows the earlier clock, so one wrong clock deletes nothing. The site is stale in windowed rankings. `ClockOffsets` also shows smaller offsets |
| Both clocks were ahead | The start does not go back. The site is stale until the time catches up, or the ranking is created again |
| The site has no session, or a full disk | Its windows do not move, and it is stale |
| A site is lost | Its certificate keeps its start. Once another site's start has passed its last event, it is replaced by an empty one, and the site continues from that start when it returns |

| case | what happens |
|---|---|
| The process has had no such tick yet | It uses its wall clock as it was at the start. It takes the leader's if that is over 2 s ahead, or more behind than a delayed schedule explains (60 s) |
| An agreement shows that batches got times more than 2 s wrong | The log records the range of their given and true times. The site is stale in a window while its start divides that range |
| A schedule shows that an agreement came from reading the previous one late | The site returns to its earlier offset, and the log records the range of the times since |
| A process gave times and ended before any agreement | The log has their range. The next agreement, or a merge, treats them as wrong |
| A period is due, and the process has had no agreement | It waits up to 15 s of the session for one, since its first schedule may have been delayed. Without one it reports the period as mistimed, and the final answer is `degraded` |
| A process finds panes in the future at its first agreement | The site is stale in that window until they have left it |
