# The current view

## Problem

With 400 sites, one is always down. In the WAN benchmark's flash crowd with one lost site, the complete answer was blocked in 90% of
the ticks. The stream, the key metrics, history and exports all followed that answer, so an alert could not fire on a new key at a
healthy site. `/reachable` and `/prefix` advanced, but had no stream, and each client chose among the three by itself.

## Where to choose

| option | result |
|---|---|
| In each client | What `top` and the dashboard did, with polling. Prometheus cannot |
| On each replica, with the source's version | The three series are independent, so the version falls at a change of scope |
| On each replica, with the highest of the three versions | Needs no state, but cannot keep a watermark from going back, which depends on what was shown before |
| On each replica, with the log index | Versions would fall after a rebuild |
| **In the replicated state** | Chosen. A snapshot gains a scope and a version |

Below feature level 3 the view is the main answer, with its versions, because a replica that installs an older snapshot must agree.

The view is the chosen answer unchanged. Marking it `degraded` for an excluded site, or copying the main answer's `blocked_reason`,
would have given those fields a second meaning. `scope` says it, and `top` reads the cause from the main answer.

## When to leave the main answer

The first rule was "when it is blocked". I had guessed that this keeps the view within 2 s, since all sites seal at the same tick. A
new check in the simulator, that the view has every event of the healthy sites after 2 s while a site is lost, failed in 2 of 400 seeds:

- Seed 110. The main answer was last proved when only some of a tick's reports had arrived. It is blocked only when *all* sites are
  stale, so three healthy sites were stale in it, for up to a tick, while the reachable ranking had their newer cuts.
- Seed 226. The answer was blocked at 2 s exactly, and the log entry that says so takes time to commit.

| option | result |
|---|---|
| Block the main answer earlier | Changes a released resource |
| Leave as soon as the reachable ranking is newer | Every resolution round with a lost site would change the scope twice, and counts would jump by that site's share |
| Leave when a site's cut in the main answer is 1.85 s old and the reachable ranking has a newer one | Built first, and it passed both seeds. But at every change of scope, the view said `reachable` for 150 ms while the main answer was not blocked. My own API test, which read the one after the other, failed on that, and so would a user's |
| **Leave when a site is stale in the main answer and fresh in the reachable ranking** | Chosen. It differs from "blocked" only in the case of seed 110, and needs no deadline of its own |

A request at 2 s waits for the entry that changes the scope, so it never gets the old view. A stream gets the new one a commit later, and
the simulator, which looks at committed entries, allows the view that time.

The view can then be ahead of a main answer that is not blocked yet, so it returns only when that moves no watermark or window back.

A ranking over no reachable site is proved and empty. The view prefers the prefix to it: an empty view would resolve every alert.

## Totals

Each certificate already states its exact total, so `total` costs no byte on a link. A reply to a count query carries its own, because its
cut can be newer than the committed certificate.

## Alerts

`RankingBlocked` became a warning, and `RankingStalled` is critical when the view has no fresh site or no rank. The packaged scrape job names
its rankings. A 404 for any unknown name would have ended all key alerts when one ranking is deleted, and `hot` does not exist in a new
cluster; so the response is 404 only if no name exists, and `edgetopk_ranking_exists` shows a typing error.

With 2 of 8 sites down, the scope changed 7 times in 17 s. Staying on `reachable` for a while would hide a complete answer that exists, so the
view has no hysteresis. The example alert takes the maximum over two minutes, which is still a proved lower bound.

## A fault found on the way

With labels in the hello, frames changed size, and seed 320 failed: a fresh site's window started one step too early. The site had restarted
and offered a certificate from its journal. The coordinator held one of an earlier stream, with the same sequence number and, since the site
was idle, the same digest: the digest left out the window. Later reports code the window as a difference, so the error stayed. Format 3
digests include `first` and both ends of the window.

## Rules in release 0.5

A site is unreachable when its report is 1 s overdue. While a ranking that was proved within 2 s waits for a round, the timeout is the
site's round trip plus 200 ms, and one more round trip for a repair as far as the tick leaves time.

A lost site's last certificate stays in the sum. The others advance whenever the order can still be proved, which fails
while two keys are closer than the lost sites' guards. No round starts while that is so. To keep it short, the guard of a key near another is limited
even where the gap would allow more. A key that a lost site never tracked is uncertain by that site's whole border. No
algorithm can rank a near-tie of such keys until the site returns.

The current view never returns to the main answer while that would move a watermark back.
