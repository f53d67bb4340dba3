# Sites that send ticks and no certificates

## Problem

With 104 of 400 sites restarting, the current view of the other 296 stood still for 12 s. One stalled disk did the same from ten sites on, for as long as it lasted. Any frame made
a site reachable, so its old certificate joined the ranking over the reachable sites and left it unproved. The planner then held every site's cut, for a proof that needed that site.

## Options

| option | result |
|---|---|
| Limit a hold to 1 s | Passed both reproductions when a tester tried it. But the ranking over the reachable sites stays unproved, so the view is a shrinking prefix, and a resolution of several long rounds never ends |
| Count only a report with a certificate as a sign of life | Misses a site that reports one ranking of 24. And a site whose only ranking waits for the link would be called unreachable. Not built |
| Leave out each site whose cut is stale, in the state machine | Needs no command. But under a hold every cut is stale, and after a failover every seal time is unknown. Not built |
| **A flag for each site and ranking, which the next certificate clears** | Chosen |

## The rule

A site is *silent* in a ranking from its becoming unreachable until its next certificate, which needs no timer. The leader also marks it when the ranking is unproved, and the site's report or reply is 1 s overdue: the
timeout of an unreachable site. A site that is silent stays `reachable` in answers, keeps its share of entries, and still gets plans. Closing periods and queries have no silent sites, because they have no current view.

- **Only while the ranking is unproved.** Otherwise the site blocks nothing, and is flagged `stale`.
- **Only half of the sites at most.** If most are overdue, the leader or the round is slow. A plan for the few fast sites would name the wrong keys.
- **A certificate that answers no plan brings the site back, and leaves it overdue.** A site that had lost its plans would otherwise get a new second in every tick.
- **A site that joins restarts the delay of the hold.** With nine returns a second, there was always one that needed a round.

My first version forgot a site's mark when a report arrived. A report that had arrived before the mark, and was committed after it, then left the leader believing that the site was excluded. The leader now forgets it at the commit.

## Results

`SilentSiteTest` has stalled reads, one stalled ranking, lost plans and overlapping returns, on 2 to 40 sites. 10 of its 13 cases failed before. On real processes, a healthy site's longest stall was 1.6 s beside a
frozen file system (22 to 27 s before), and 1.0 s beside a returning site (9 to 11 s before), in one run each.

## Cost and what is left

A command and a bit for each site and ranking. A site whose replies always take over a second no longer gets the other sites' cuts held, so in a flash crowd the complete answer can stay blocked for longer, as with a lost site.
If more than half of the sites stall during a hold, it still lasts until they answer.
