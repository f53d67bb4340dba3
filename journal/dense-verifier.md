# Sums by dense key ids

## Problem
The leader spent 150 ns on each entry in each tick, and 0.75 core at 400 sites with six rankings. The aim was 15 ns and 0.25 core.

## What was done
Each ranking gives its keys dense ids. The verifier's sums are arrays, and only changed certificates are subtracted and added (8a76eef).
A batch verifies only the rankings that are due, and a frame is one log record. The limit on entries became one total, divided max-min
fairly. Each site's dormant offsets are kept, so that the ranking over reachable sites can subtract a lost site's.

## Result: no gain
On 400 real sites, aa749a3 took 0.8 to 0.9 core for 1.1 million entries. Of its Java samples, decoding was 28%, verification 20% and the
planner's sums 16%. There were 2.3 young collections a second, of 12 ms each.

The wrong guess was that hash lookups were the cost. On a busy machine, a loop that only finds the due counts takes 14 ns an entry, and
the verifier's sums take 41. Three such passes remain. Each report also copies its certificate's columns, and a quarter of the entries
go through the arithmetic code and the estimator in every tick.

15 ns would need one pass over mutable columns that decodes and updates both kinds of sums. Certificates are immutable and shared with
snapshots and sessions, so that is a redesign. It was not tried.

## Smaller savings
A profile of the real leader showed three more costs: the unwatched guard, computed for each entry; the search for a report's new keys, which loaded
every key; and a visit of every session after each commit. dfb7437 removes them. On 60 simulated sites, timed alternately three times each, the
leader took 33 to 35 millicores against 33 to 60, which is no measurable gain. The whole run, with its sites, took 5% less CPU. It was not timed alone at 400 sites.

## 4,000 sites
Real sites on lossy links overloaded the leader ([the runs](scheduler-at-scale.md)). `benchmarks/coordinator --sites 4000 --flash-crowd` on 481c3eb shows
where, in one flight recording of its first 100 s on a busy machine. With one ranking, nothing but decoding is parallel. Of 1,710 samples of the protocol thread:

| Work | Samples | Grows with |
|---|---|---|
| Each site's plan, which adopts its pending plans twice | 407 | Sites times watched keys, for each plan |
| Verification, including the search for the sites that block a proof | 356 | Changed entries; all entries while unproved |
| Three publications | 223 | Sites, for each batch and each stale flag that falls due |
| Capturing the state for readers | 150 | Sites, for each batch |

Pending plans also held 1.7 million assignments as objects. Not tried: building plans in parallel by site, one encoded plan for sites with equal
handles, and publications that share their unchanged sites.
