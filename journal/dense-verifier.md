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

The work continues in [The leader at 4,000 sites](leader-at-4000-sites.md).

## Rules in release 0.5

`KeyTable` gives each tracked key a dense id. `CertificateTable` keeps sums by id, in exact integers, for the reachable and for the
unreachable sites. It subtracts and adds the certificates that have changed, or starts from zero if over a quarter have. Large changes are summed in parallel shards of sites.
