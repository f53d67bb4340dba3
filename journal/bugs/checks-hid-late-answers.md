# Checks that were weaker than the promises

**Found by** a model that compared each check with its promise. Another then removed each allowance, to see what it hid.

| Check | It allowed | Now |
|---|---|---|
| The simulator at a low entry limit | No check of the 2 s, and 30 s for every deadline | Each deadline with 3 s more, unless the answer names the limit or a lost site |
| After a merge or a reset, and when the events end | 30 s | 5 s while all links are intact. The longest in 500 seeds was 1.95 s |
| A site that cannot be merged | The reachable ranking, also if that site was never in the sum | Only while the prefix counts it separately |
| Times of a merged log | Any error below a minute, or backwards | None. The allowance hid [a bug](merge-hides-times-of-a-slow-clock.md) |
| A late schedule | The site's longest delay of the run | That of its processes that ran while a clock was wrong |
| Idle messages while the borders fall | Any number | Two rounds a tick |
| A bulk report that is aged from a later tick | No test caught this planted bug | `StaleFlagTest` does: the flag comes after 2.4 s |
| Power losses | A fault that held no sync | That fails the run. The leader's log is purged before a follower is emptied, and the segment change has four losses again |
| `joiningReplicaSurvivesASilentLeaderAfterItsSnapshot` | Any outcome of the request | It, or its repetition after an unknown outcome, must succeed |
| `view-freshness` | It was too strict: it required a site that had not reported since its own outage | That site is exempt until its first report. A planted error shows that the exemption ends |

## The strict form at a low limit

Without the 3 s, 2 of about 130 runs with a low limit failed, and one more with only clock steps and merges.

| Runs | Symptom | Result |
|---|---|---|
| Two | Just over 2 s, within seconds of `state_limit` | The 3 s. They have no expected failure of their own: 72 scripted runs of flat and tied keys stayed within 1.9 s |
| One | While a site was lost, the ranking over the others stayed `blocked` with `unreachable_sites` | Not fixed: the order depends on the lost site's dormant keys. Scripted, it lasts for over 15 s. `KnownLateAnswersTest` |

*Wrong guess:* the first 300 seeds had no such failure, which suggested that the 2 s hold whenever the limit is not named.

With the 3 s, 1,001 runs with a small limit and no combined features, drawn from 40,000 seeds, had no late answer. A ranking's deletion had first ended the
allowance too early. Three runs still fail, in checks that did not change:

| Runs | Symptom |
|---|---|
| Two | An idle site sent 6 reports in 6 s, for rounds of a ranking at its limit. `KnownIdleMessagesTest` |
| One | A site's change of labels was confirmed only during the changes of the catalog, 15 s after the recovery, and restarted its session there. The cause was not traced |

Two later runs with 6 reports, among 1,000 with a small limit, were traced. The watch list was full and the ranking `blocked`, and the planner's
next review, 6 s later, found two more rounds on the same counts. In one of them a truncated plan had ended a proof after the last event.
*Wrong guess:* the 5 s between two releases of watched keys. *Tried and undone:* a review as soon as the counts rest. It silenced one
of the two runs, and changed none of 300 streams of `KnownIdleMessagesTest`. The bug stays open, and the check is unchanged.

## Left as they were

| Allowance | Reason |
|---|---|
| 34 s after the random faults | Sites are not yet reachable then, and the operator acts every 4 s. The longest in 500 seeds was 9.75 s |
| Dead idle links in a failover, a site that reaches only followers, a bulk frame on a dropped connection, 60 ms for the current view | Each is a known issue with an expected failure |
| 42.5 s to leave a relay; 1.5 s for a new ranking in `several-rankings.txt`; the waits of `FileDiskTest` and of the scenario `clocks` | No promise is shorter |
| The exemption of a merge whose window is ahead can expire during a check | It makes the check too strict, and [few seeds show it](simulator-fails-under-clock-steps-and-crashes.md) |

## Two planted errors that a run of `merge` missed

| Planted error | Cause | Fix |
|---|---|---|
| `exclude_returned_site_during_outage` | It excludes the first site, which that run retired later. `view-freshness` exempted such a site from the run's start | The site is expected as long as the view lists it as `active` |
| `drop_first_of_prefix` | The last prefix had one key, and the empty prefix is correct | It takes the last prefix with at least two keys |
