# The promise check of rankings, merges and datagrams

The black-box check gained five scenarios. Their rules come from the documented interface. Their author wrote no server code, but had
read parts of it.

## Promises

| Promise | Rule |
|---|---|
| A ranking is exact over `first..watermark` and the times from `window_start`, with any key fields, conditions and weights. A future time counts as `time_ms`, and a total of 0 is not ranked | `ranking`, `count-bounds` |
| The same holds for `/reachable`, `/stream` and `/history?at=`. `/prefix` is a leading part of the true order over all sites | The same, `ranks`, `site-list` |
| Versions under a name never go back, also across delete and create. Neither do watermarks and windows | `version-order`, `watermark-order` |
| A 200 to PUT or DELETE is final, and every reachable site has adopted the ranking | `definition`, `first` |
| A site that is not stale covers the window, and at most a step and 2 s more, unless the answer shows its clock's offset | `window-length` |
| An idle window empties, and a lost site stops blocking a window that has passed it | `recovery` |
| `/count` holds the true count at its watermarks, and is exact at reachable sites | `key-count`, `inexact-count` |
| A merge counts every event once, however it is interrupted or repeated | `ranking`, `final-watermark` |
| Replayed, altered, delayed and lost datagrams change nothing. With UDP blocked either way, or 1% loss, 2 s holds | All rules; `freshness` |
| A copied directory acknowledges nothing, as another site or beside the original. No clock makes versions go back | `fork`, `version-order` |

Seven more errors are planted in each history, and each was reported.

## Runs

The machine has 32 cores and was shared, so delays are upper bounds.

| Scenario | Faults | Load average | Result |
|---|---|---|---|
| `identity`, before sites stored the era | 8 | 18-52 | Finding 1 |
| `identity`, twice later | 8 | 66-180 | No violation |
| `rankings`, before `/prefix` and `/count` existed | 17 | 39-65 | Every ranking exact; finding 5 |
| `mirrored-rankings` | 16 | 64-180 | No violation; delay 1.54 s |
| `links`, without the faults "UDP blocked" and "blocked downwards" | 7 | 57-180 | No violation; delay 1.97 s |
| `merge`, before and after the fix | 5 | 36-105 | Findings 2 and 3, then only 3 |
| `state-limit`, before and after the fix | 1 | 67-125 | Finding 4, then no violation |
| `slow-links`, `fast-links`, `membership` | 11 | 90-125 | No violation; delay 1.58 s |
| All fourteen at once | | 142-375 | Abandoned. Replicas starved of CPU held elections for over 45 s. The seven histories that were checked had no wrong answer but finding 2 |

A cluster whose JVMs keep restarting takes about three cores, which was guessed at under two. CI therefore runs five at a time.

## Findings

1. Coordinators an hour ahead, corrected, and rebuilt: the version fell by 3.6 million. A restarted site had not kept the era. Fixed.
2. `/count` listed a merged site at its last certified watermark, while the total held its whole log. Fixed.
3. A merge leaves windows alone, so events that the retired site acknowledged and never reported are missing from them. The site is
   listed as retired and stale at its earlier watermark, and it blocked some windows for 14 s, until they had passed it. A limit.
4. Beyond the state limit, the reason changed to `resolving` or `link_limit` for up to 0.4 s at a time. Fixed.
5. After a site's restart, all-time rankings once took 3.9 s to become live, and windows 0.3 s. Sites have since learnt to resume.

Four checks were outdated by the product, and replaced. A generation after a rebuild must exceed the earlier ones, and no longer equal
the clock. The state limit is reached with `--max-tracked-entries`, since dormant keys now prove the old case. A burst's rates are
sampled until half of its bytes are sent, and not for a fixed time. The leader's rate is now 8 to 16 MB/s by design, and
the old rule of 8 reported 12 at ten sites.

## Other runs on real processes

Every answer in these was recounted and exact. Links are 256 kbit/s, except for video.

| Traffic | Load average | Result |
|---|---|---|
| NASA's log of July 1995, 1.9 million requests in 150 s over five sites; by count and by bytes over 10 s, 1 min and all time | 100-195 | Never blocked. Delay p99 1.64 s; at most 1.88 s by count and 2.03 s by bytes |
| One site, 50 popular keys, and 60,000 or 600,000 tied ones | 74-88 | 1.1 s and 11 kB; 0.8 s and 21 kB |
| Three sites, 6,000 tied keys | 85 | 3.1 s and 75 kB a site, which is 2.3 s of the link |
| Two sites, 600,000 single-use keys | 91 | `/prefix` has the 50 popular keys after 1.4 s |
| Ten sites, 3,000 keys just under rank k at one site each | 81 | 2.4 s and 53 kB a site, which is 1.7 s of the link |
| Two sites, 255,000 video segments at 1,000 a second | 170-375 | Delay p50 2.1 s and at most 25 s. On so busy a machine this neither confirms nor refutes 2 s |
| One site, 200,000 records/s of `cdn` for 390 s, six rankings | 70-97 | Delay 1.74 s after the first 30 s. Site: 0.7 core, but 2.0 in the minute in which panes first expired; 1.07 GB; 6.1 GB of disk at the peak; ack p99 155 ms; ready 5 s after a kill |

## Planted bugs

The simulator caught 29 of 30, each within about 200 seeds. It no longer caught "apply a retried batch twice" in about 20 CPU-minutes of seeds, where
it once did. The likely cause, which was not confirmed, is that the reports in a repeated batch are refused by their sequence numbers
anyway. That bug left the list, and `ReplicatedStateTest` states the rule directly.

## After the last fixes

All 14 scenarios ran for 120 s each beside the Maven suite. One safety rule failed: between `init` of a rebuild and the first site's
report, a defined ranking answered 404. It now answers 503.

On the fixed code, all 14 ran again, and `identity` and `links` ran through all their faults, with no safety violation. Two scenarios
first failed to start, because a Java test had taken their ports; the check's ports are now below the tests' range. Two deadlines were missed:

- After a merge, a ranking with a 20 s window was 12 and 18 s late in two runs. Windows are not merged, so the retired site's last
  certificate can block them until it expires.
- With UDP blocked in both directions, one event took 3.2 s at a load average of 79. The cause was not isolated.

Two checks are weaker than before. The leader's rate limit is 8 to 16 MB/s, since each site's share is now rounded up to a power of
two, and the rule follows that. The planted bug that applies a retried batch twice is caught by a unit test, and no longer by the simulator.
