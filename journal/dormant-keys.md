# Dormant keys

## Problem
A finished video segment can stay near rank k for ever. With equal audiences every segment does, and no border can cover
them: a site's largest count is 4.5 of its own deviations above the mean, and those add up to far more than the k-th
total's 3.5 deviations of the sum. So every segment was an entry at every site, and 400 sites reached `state_limit` after
10,300 segments, or 34 minutes.

## Options
| option | verdict |
|---|---|
| Keep the entries, and verify incrementally | Fixes time only. A day is 173 million entries, and 400 MB of every snapshot even at two bytes each |
| State "unchanged since position W" | No offsets at the site, but the store would need a durable last-change position for each key |
| The leader archives a key at all sites, and keeps one bound for all archived keys | Flat memory. But a lost site, a new site or a reset each need another bound, and after a reset the leader has no names with which to repair it |
| **The site keeps the offset, and the coordinator each key's sum and set of holders** | Chosen. Any site may do it at any time and it is always sound. Memory grows with the keys, not with keys x sites |

With that the number of entries is bounded, so I first left the verifier recomputing everything. At 400 real sites with six
rankings and 1% loss that was wrong: each late report repeated it, and it took half of the leader's thread. It now subtracts and adds
only the certificates that changed, and a property test compares it with a new one.

The sums are upper bounds only. That one decision covers a reset, a lost journal, a promoted mirror and the reachable
ranking: the sum is then too high, and rounds wake the keys that are in the way. Collapsing the small totals into one
bound was not built, so the memory is linear: about 200 bytes a key by estimate, with a limit of 2 million keys.

## What went wrong
- **My first design made the locally smallest keys dormant.** Under equal audiences these differ from site to site, so every
  key would keep an entry somewhere. Sites take the oldest instead.
- **A threshold of 16,384 entries for small clusters** kept `sites reset` and the reachable ranking cheap for longer, but
  every tick checked them all. It is now at most 4,096.
- **A site without its journal never recovered.** Its raised border left every key unproved, the watch list took its whole
  capacity, and it could not send the keys that would have lowered the border. The list now leaves room.
- **One lost site made a loop.** The sums include its offsets, so the reachable ranking woke keys, released them, and woke them
  again, and after 3 s the sites held their cuts. `video-lost-1` at 6 sites: 2,603 bytes a tick, 43 rounds and 4.8 s of delay
  in the main answer. Such keys now stay awake, and beyond 1,000 the planner gives up the reachable ranking: 394 bytes, 3 rounds, 1.6 s.

## Requests for old segments
With 1.5% of the requests going to random old segments, nothing stayed dormant. An offset was the exact count, so one request woke the key,
and each wake let four more entries stay. A slow key above 0.8 of the k-th count also stayed watched for ever. At 6 sites and 880 s,
each had 15,500 entries, 7,300 of them watched, and sent about 20 kB/s.

The coordinator uses offsets only as upper bounds, so they can have headroom. Each row adds to those above, at 4 sites and seed 1:

| change | result |
|---|---|
| Headroom: from the site's mean rate of dormant keys, or from a plan, at half the distance from rank k | 4,000 entries a site, 170 watched, about one wake a second |
| Waking a key does not count toward lower borders; a woken key's slope starts from its offset, not from the border | The border at 600 s was 373, not 159; wakes at 1,200 s fell from 3.5 to 1.2 a second |
| A candidate below the k-th lower bound is never unproved | A dormant k-th estimate had made 4,800 keys unproved at once. No plan added over 150 afterwards |
| Keys that a site's own headroom would lift over rank k are watched first | 0.16 rounds/s fell to 0.01; at 18 sites, from 0.29 |
| A falling border share is corrected sooner as the counts age (2 sites) | Ends bursts that grew with the age, to 150 kB at 6,300 s. Plain video at 40 sites costs 8% more |

A fixed headroom of an eighth of the border was rejected without a run: with equal audiences it lifts every segment over rank k.
Delays of 2.1 to 3.4 s remain. Of twelve in three seeds on 18 sites, two came with a burst of 40 to 60 kB a site, and most others with reports of
more than one datagram, which use TLS. An hour on 18 real sites (f9a8aa9, seed 9403) stayed near 70,000 entries, where 237dd68 had reached a
million. It was within 2 s for 35 minutes, and up to 2.25 s after that, while other work raised the load average to between 50 and 190. The longest
simulated run was 6 hours. A day has 2.6
million segments, which is above the default limit of 2 million dormant keys.

## Restart
| option | verdict |
|---|---|
| The leader sends the certificate back, with hashes for keys | A key's identity would be a hash, and the leader has no offsets |
| Log only the offsets | Long hot keys would still be sent again |
| **Journal the reports, after one whole certificate** | Chosen. The digest in `Resume` already decides whether it may be used, so the file needs no mirror and no ordering with the event log |

The journal is synced only while there are offsets. On two real sites with 250,000 dormant keys each, a site that was killed
sent 23 kB after its restart, TLS handshakes included.

## Ties and floods
A raised border can name the last key sent of a tie. One real site with 600,000 tied keys then proves the ranking within 1 s
from 5 kB; before, it had none after 1,000 s. Several sites must still send every tied key, since one key at two sites would
win: 3 sites with 60,000 each take 26 s, of which the bytes take 20 s of the link. Fingerprints would cut that and were not built.

The site, not the leader, recognizes a flood, because only it knows its link: the untracked part of its total grows by
more keys than a tick can carry. That flag replaced the rule that the capacity doubles at most every 2.5 s.

## Rules in release 0.5

The coordinator keeps one record for each dormant key: the sum of its offsets, and the set of sites that hold
one (`DormantKeys`). A key is reactivated when it exceeds its offset or a plan names
it: the report gives the old offset, which the sum loses, and the new count. The site finds such keys among those that
have grown since the last cut, and reads all of them only after a start or a missed tick.

Headroom lets an old key have a few requests without a reactivation. A site gives a key what its dormant keys would gain on average in
twice the counts' age, up to an eighth of the border (`DormancyPolicy`). A watched key that grows slowly gets up to half of its
distance from rank k from the plan that releases it.

`SiteOffsets` also keeps each site's own offset, exact up to 2^24 and a lower bound above. With it the coordinator subtracts a site that is
lost, reset or merged, or that starts a new stream. When memory is short, it drops those of the keys with the lowest sums.

A sum can therefore be too high, so it is only an upper bound, and a ranked key always has entries. Rounds reactivate the keys whose sums
block the proof, about 300 at a time. For the reachable ranking the planner stops at 1,000, and that ranking then waits for the lost
sites. Windows have no dormant keys.
