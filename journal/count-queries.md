# Counting any key by site

## Problem

An operator who sees a hot key needs its count at each site within 2 s, also for a key that is not ranked. Certificates bound an
untracked key only by the borders, so the sites must be asked, without delaying ingest or the ranking.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Add the key to the watch list | It goes through the planner and the Raft log, and costs bytes in every tick until it is removed |
| Seal a new cut for the query | A ranking has one cut at a time, and a resolution round may be holding it |
| Answer in the next tick's report | Up to 1.5 s and a round trip, which leaves nothing for a loss |
| **A message of its own, answered from the latest cut between certificates** | Chosen |

The count is therefore up to a tick old, and each site's watermark says how old. A certificate waits for one lookup at most.

## Details

- The leader waits 1.5 s, and only for sites that it regards as reachable. The others contribute their certified bounds.
- A reply names how many merged logs it includes. If the committed certificate names another number, a merge is in progress and
  the reply would count a retired site twice or never, so the certified bounds are used.
- A result is shared only while its query is in progress. A cached one could be older than an answer that the caller has read.
- Labels travel in the first status of a session and are replicated, so that a lost site stays in its group.

With three real sites on an overloaded machine, a first query took 0.17 to 0.35 s on each of three replicas. It was not timed with 400.
