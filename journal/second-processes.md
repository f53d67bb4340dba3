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
