# Copied directories and second processes

## Problem

A copy of a site's directory under another name was counted twice. A copy under the same name took the session from the
original with each hello. Both acknowledged for a moment, up to 36 events were never counted, and the answer stayed `live`.

## Options for the second process

| Option | Verdict |
|---|---|
| Refuse any other incarnation while a session exists | A restart after a power loss waits for the dead session's timeout of 10 s. After a failover the copy can win the race |
| Challenge the first process, and wait for its reply | A site of release 0.1 cannot reply, and its reports prove the same |
| A lease, without which a site acknowledges nothing | Prevents every fork, but stops ingest whenever the coordinator is unreachable, which the product promises not to do |
| Refuse while the holder has reported within a tick and 1 s; a new leader inherits the holder from the last certificate | Chosen. A restart that closes its link waits for nothing, and one after a power loss for at most 2.5 s |

A process that was already refused does not get in when the holder's link closes, only when the holder is overdue. Otherwise
one TCP reset would hand the site to the copy.

## Showing a fork

Two live processes are not yet a fork: after a planned takeover the old one has nothing that the new one lacks. So the refused
process names its last event, and the holder says whether its log has it. My first version asked only about events that the
running process had saved. Writing the test on real processes showed that this misses a copy that is restarted before it
reaches the leader. It now names the incarnation that saved the last event.

The flag is a field beside the site's state, not a new state, because released clients fail on an unknown state.

Each scenario in `protocol/src/test/resources/scenarios` for these cases fails when its check is taken out.

## After a restart of every node

A new leader knows only the process that reported last, and told each restarted site for a second that another was running. It still waits
that second, but sends no refusal until the inherited process has connected. Admitting at once was rejected: a copy could then win the race.

## Rules in release 0.5

| case | how it is found | result |
|---|---|---|
| An emptied or rolled-back log | It lacks the incarnation and watermark that were last certified, even if it has since grown past them | The site stops acknowledging. Its last certificate stays counted until an operator resets it |
| A copy under another site's name | Another site is registered with that log id | The copy is refused |
| A merged log | Its merge is registered | It is refused, and sends a `ForkCheck`. The site is `forked` if it has more events than the merge |
| A second process of one site | Its incarnation differs from that of a process that has reported within a tick and 1 s | The second is refused until the first is overdue. A restart that has closed its link does not wait. A new leader waits 1 s for the process that reported last, and refuses another only once that one has connected |
| A process that acknowledged while it was cut off, and was replaced meanwhile | Once refused, it names its last event in a `ForkCheck`. The other process answers `ForkFound` if its log lacks it | The site is `forked` and the answer `degraded`, until an operator resets the site. The other events stay on their disk |

A fork is not found if the replaced process never reaches the leader again.
