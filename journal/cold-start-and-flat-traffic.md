# Cold start and flat traffic

## Problem

The steady state was cheap at once. Every serious protocol problem after that came from counts that are tiny or equal:
while the k-th count is below twice the number of sites, borders round to 0 and an exact answer needs nearly every key.
The tick-level traffic model has no tail of single requests, so only real processes showed most of this.

## What was seen, and what was changed

| seen | cause | change |
|---|---|---|
| 30 sites from empty: no fresh answer for 6.7 s, plans of 45 and 141 kB a site | Projections from one tick of data were so wide that thousands of keys might reach the top, and a 300-tick horizon made naming them look cheap | A plan names at most 40 + k/4 keys a site before the proof needs them, and the horizon is at most the age of the counts: 4.4 s on the same loaded machine |
| Flat traffic evicted everything and started again every few seconds | Full links made every site late, so none was reachable, and the planner took that for a cold start | Keep the targets while no site is reachable; send keys in bursts of 0.5 s, with follow-up reports between ticks |
| The border kept falling although it was low enough | While sites were still sending, every key was unproved, which was read as an overflowing watch list | Judge the watch list only when the borders are down; lower them only if a plan would name over 1,000 + 4k keys |
| 400 sites x 4,000 events/s from empty: 55 s without an answer, coordinators at 1.6 GB | Borders of 0 for the first seconds, so the sites sent over a million keys that the next cuts did not need | Capacity starts near 1,000 a site and doubles at most every 2.5 s; keys far below rank k are neither sorted nor planned |
| A site with 20,000 entries spent 0.9 cores on reports | Each follow-up report checks every entry | At most 80 entries a millisecond; an unchanged held cut is not checked at all |
| The tick stayed at 1,000 ms on loopback | A schedule that reached a starting JVM late looked like a 150 ms round trip, and never changed | Measure again, at growing intervals, any round trip that shortens the tick |

The first wrong guess was that the 11 to 23 s blocks with 50 processes were the protocol. On a quiet machine the same
build took 2.2 to 2.6 s: 53 cold JVMs had starved the coordinator. Both were true, at different sizes.

## Pacing on loopback

From empty, 20,000 events/s a site, longest delay, one run each on a busy machine:

| sites | paced to 256 kbit/s | paced to 8 Mbit/s |
|---|---|---|
| 8 | 1.91 s | 1.56 s |
| 30 | 2.67 s | 1.93 s |

So the local cluster uses 8 Mbit/s. On a real 256 kbit/s link the first 300 to 600 keys of a site take up to a second,
and the first answers of an empty cluster can be late. They say so.

## Left alone

Giving a border of 1 to some sites and 0 to the others would help only while the k-th count is between one and two times
the number of sites. Warming the coordinator's JIT compiler at start would help a cluster that shares one busy machine.

## Rules in release 0.5

| case | what the site does |
|---|---|
| A key gains the border within 16 ticks, or stops | Keeps it exact without a plan, for 30 reports. A video segment that all sites see needs no round. |
| A pane expires | Both ends subtract each key's expected loss, which is 0 for a key that has stopped until its own events expire. Watched keys with guards below 8 deviations are reported, finely if the pane is longer than 4 ticks. |
| Keys do not fit the link or the capacity | Raises its border over them (`Backlog`). It names the last key that it sent of a tie, so that later keys lose that tie unsent. |
| Many keys pass the border in one tick | Sends as many as its share of the routine lane takes, and raises its border over the others by up to 30%, which keeps the proof. They follow in the next ticks. |
| It has too many entries (1,600 to 4,096 for k = 100) | Makes the oldest unwatched keys without events dormant. |
| Its stream has added 2 billion keys, which takes 23 days at 1,000 a second | Sends its keys again in a new session: the coordinator ends the stream before the entries' 32-bit handles overflow. |
| It restarts | Continues from the committed certificate, which it finds in its journal (`CertificateJournal`). |

A site keeps every watched key, whatever its count, so the planner keeps the list within the capacity. Where no key can become dormant, keys that the
proof does not need yet get only the room that the keys above the border leave. When the border is unproved and a full site has keys waiting, the planner
releases all but the first k (`WatchListTrimmer`). The next resolution can fill the list again, so a further release needs other counts and 5 s, another
k or capacity, or more dormant keys.

If the unproved keys do not fit a watch list, the sites release their held cuts, because a later cut may need fewer. The reason is then
`state_limit`: a site counts as full without the part of its capacity that is reserved for keys that become dormant.
