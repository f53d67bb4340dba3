# Rankings over labelled sites

## Problem

"What is hot in Asia?" needed a field with the region in every record and a `where` condition. Every site then counted, stored and reported
all twelve rankings, eleven of them empty, and a lost site in any region degraded each.

## What a site receives

| option | result |
|---|---|
| Only its own rankings | No site has the whole catalog. A rebuilt cluster would have to merge parts of different versions, and could not tell a deleted ranking from another region's |
| **The whole catalog, from which both ends select with one function** | Chosen. Another region's ranking costs its definition in each hello and resume, and nothing in a tick |

Labels moved from the first status of a session into the hello, since they now decide the session's streams. The site saves them with its
registration, so that a replay of its log and its mirrors select the same rankings.

A version 2 site gets the catalog without these rankings. If a rebuild learns the catalog from such a site first, a full copy of the same
version replaces it; otherwise the upgraded sites would have deleted their regional counts.

Measured once on four idle real sites, two in each of two regions, as the bytes of `/v1/status` over 30 s:

| rankings | bytes/s at a site of the first region | of the second |
|---|---|---|
| `default` | 14.4 | 14.4 |
| and the first region's | 16.4 | 14.4 |
| and those of twelve regions | 16.4 and 17.1 | 16.4 |

## A site that leaves

At first its last certificate stayed, as a retired site's does, and it deleted its counts. Keeping them was rejected, because an answer states
one range of positions for each site, and a site that returns seemed to need two. That lost acknowledged events. The site now keeps and reports the counts,
and its labels filter the one range: see [bugs/label-change-drops-unreported-events.md](bugs/label-change-drops-unreported-events.md).

## Wrong guesses

The simulator gives each site a region that changes at one restart in five, and one of its three ranking names is regional. In 400 seeds it
found two faults of the first version:

- Seed 191. `sites reset` removed a former member from the ranking's list, while the last proof, which was blocked, still counted its events.
  The check of `total` showed it, and the top k did not. A site that was listed now stays listed.
- Seeds 122, 317 and 324. In a rebuild, a ranking did not name the sites that had not connected yet, since their labels were unknown. Its
  reachable ranking looked complete. Every ranking now excludes them by name until their labels arrive.

## Rules in release 0.5

Every site saves the whole catalog, so that any of them can restore it. `RankingCatalog.selectForSite` gives the rankings that a
site counts and reports, and both ends call it with the labels and the retained rankings of the site's hello. A starting process *retains* each ranking
of its log that its labels do not select: it keeps and reports the counts, and neither a batch nor a merge adds to them. A ranking's state has only the sites that have or
have had its labels. Until a rebuilt cluster knows a site's labels, every ranking lists that site, also after it is retired or reset.
