# Answers after the coordinators are restored from backups

## Problem

A group that starts on backups cannot tell them from its own disks. It waited 10 s for the sites, and then served the backup's watermark of any
that was down. Something is always down at 400 sites, so every restore moved an answer back, and waiting for all sites would make every restart need an operator.

## What shows a rollback

| Evidence | Result |
|---|---|
| A site has sent more certificates than the leader has | Not built. Reports are not acknowledged, so an ordinary crash leaves such a gap too, of up to 20 s. A false alarm blocks the complete answer |
| The log's term and index, told to the sites | Not built. The restored log reuses both |
| **The highest published version, told to the sites** | Chosen. It follows the clock, so it also orders two histories that began with one backup |
| **A newer catalog at a site** | Chosen too. It costs nothing |
| **A replica's [volatile record](volatile-record.md) that no log reaches** | Chosen too. It is exact, but only on the machines that ran the lost entries, before a reboot |

Any one site of a majority can show the rollback, so the leader tells one site at a time: a round takes a minute, or a tick for each site if that is longer.
A notice has 12 bytes. The first version sent them at rest too, because versions advance without events; `WatchListCapacityTest` caught it.

## How recent a backup must be to escape

The age of the latest version that the reporting sites know, sampled each second on the protocol's virtual clock with events at every site, over random sets of sites:

| Sites | One site is down: median, maximum | Only a bare majority reports | Time sampled |
|---|---|---|---|
| 3 | 16 s, 42 s | The same | 530 s |
| 20 | 2.9 s, 6.9 s | 3.9 s, 25 s | 530 s |
| 400 | 1.9 s, 3.4 s | 2.4 s, 15 s | 80 s |

The worst case is a majority whose turns were all in the older half of the round: half a round, which is 5 minutes at 400 sites.
A backup that escapes moves back the watermarks of the sites that are down, by no more than those seconds of events.

## What follows

The sites rejoin as in a rebuild, which the simulator already exercised. Turning the state into a rebuilt one would be simpler still, but would drop the
certificate of a site that never returns. A new era keeps the versions rising whatever the clock says; that was rejected before, when answers preceded the sites' hellos.

The comparison runs in every term, and only the wait for a majority depends on how the replicas started. So a replica's late barrier finds that majority present already,
and a failover waits for nothing.

*Wrong guess:* that retiring an awaited site starts the only generation that is needed. With a restore in each of 250 seeds, 6 moved an answer back: a site was retired
before the rollback showed, or another was merged into the retired one. Now, when the last awaited site has gone, every site that still counts by a
certificate of the backup starts one.

## Costs and limits

- A restart of all replicas answers only once more than half of the sites have reported. With one or two sites, that is all of them, or an operator retires one.
  The records could show that nothing was lost, but a whole group that returns to its previous machines has matching records too.
- Time in which no site has events does not age a backup. Such a restore moves a stale site's `window_start` back (1 of 2,000 simulator seeds; the phase now skips idle clusters).
  Notices at rest would close this, for 12 bytes a minute on each idle link.
- A site that first connected after the backup is missing until it connects again. No other site knows of it.
- After `force-recovery`, a replica that kept running can serve reads until the forced one has committed its first entry, about 100 ms after the election.

## Rules in release 0.5

| Step | Rule |
|---|---|
| While sites have events | The leader tells them in turn its highest version: one site a tick at most, and each once a minute at most. A site saves it, and returns it in its hello |
| A start of the whole group, or `force-recovery` | Rankings, their counts and their changes get 503, until more than half of the active sites have reported, and each other one is unreachable. The 503 names them. `/v1/sites`, `/v1/status`, `/metrics` and `/readyz` do not wait |
| A hello has a version or a catalog that the log lacks, or no log reaches a replica's record | That is a rollback. The answers are discarded, a new era starts, and every site rejoins as in a rebuild: `/current` serves those that have, and the complete answer waits for all |
| No site is awaited any more | Each site that still counts by a certificate of the backup, such as a retired one, starts a generation |
