# A ranking for each host

## Problem

A content network wants one ranking for each large customer: 100 of them, each with `host=NAME`. The target is 1 core and 2 GiB at 200,000 events/s.
`benchmarks/site --hosts N` divides all lines among N hosts, with shares of 1, 1/2, 1/3 and so on, and windows of 5 minutes, 1 hour and all time. With 63 hosts, the most that
7526f48b allowed, a site on four cores took 2.0 to 2.5 of them and fell 4.5 s behind.

**Roofline.** Each line is counted by `default` and by one host, so the work is that of two rankings, plus one hash lookup of about 15 ns. `default` alone takes 0.25 to 0.35 core.
A tick adds about 1,000 lookups of 0.5 µs for each ranking. That is about 0.5 core in all.

## What cost 100 times

| Cost | Before | Now |
|---|---|---|
| Conditions | One test for each record and ranking | One lookup for each record and field |
| A batch | 8 bytes for each record and ranking, and five passes over them | One bit |
| The log | A bitmap over all ids: 12.5 bytes an event with 100 rankings | A sparse ranking repeats its ids: 3 bytes an event |
| Counts | 1 byte for each key and ranking: 1 GB for 10 million keys | A hash table where a ranking has under a sixteenth of the ids |
| A spill | Each ranking sorted the whole dictionary, and held a bitmap of it | It hashes and sorts its own keys |
| Retained totals | An array over the retained keys of all rankings: 240 MB of heap | A delta |
| A ranking by its id | A search, for each ranking and batch | A map |

These were built together, because each alone exceeds the target by arithmetic. Only the retained totals were a surprise: a heap histogram showed them after the first spill.

## The index

| Option | Verdict |
|---|---|
| Index each ranking by one positive condition, and test the rest on the candidates | Not built. Negations and comparisons stay linear, and so does every line that lacks the field, as nginx's default format lacks `host` |
| One bit for each distinct condition, then a conjunction for each ranking | Not built. The conjunctions are linear in the rankings |
| **One bit for each ranking, in one layer for each of its conditions on a field** | Built. An operand has the mask of its conditions, and a record's verdict is a few operations on 2 to 4 words |

Texts and whole numbers take one lookup, and prefixes one for each distinct length. Networks and comparisons are tested once for each distinct condition, after one conversion of the value.
A suffix would be the table of prefixes at the other end, and substrings one automaton that adds the masks of its matches. A negation only changes a condition's sign.

## Counts

| Option | Verdict |
|---|---|
| A dictionary for each ranking | Not built. `default` has every key too, so keys would take twice the memory and two lookups |
| A map on the heap for each range of ids | Not built. About 22 bytes a key, which count twice against the limit |
| One choice between an array and a hash table for a whole ranking | Not built. A ranking that is dense while the dictionary is small would stay so |
| **A hash table in pages, from which a range of 65,536 ids moves to an array at 4,096 counts** | Built |

A host's run has its own copy of the keys, so a spill writes each key twice. Sharing the file of `default` would make every lookup and merge of a small host read all of it.

## Results

One run each, on four cores that the load generator and the coordinator shared. The machine's load was 15 in the first row, and 95 to 225 in the others, which about doubles
every CPU time and makes the latencies meaningless. The compilers still took 0.1 to 0.3 core. Every ranking matched a recount.

| `benchmarks/site` | Cores | Resident MB | Longest delay, s |
|---|---|---|---|
| `--hosts 63`, seconds 20 to 30, with the index and the sparse counts alone | 0.82 | 499 | 1.7 |
| `--hosts 100 --preload 14000000` | 0.71 to 0.83 | 976 | 1.4 |
| The same with `--memory-limit 1GiB`, during a spill of 20 s; before and after it | 2.0; 0.9 to 1.3 | 1,086 | 2.4 |
| The same before the retained totals, the [pacing](acknowledgement-pauses.md) and the reads below | 1.9 to 2.6; 1.1 to 1.6, with 16 replies of 429 | 1,412 | 4.8 |
| `--hosts 255 --preload 6000000` | 1.0 to 2.2, which was all that it got: **not sustained** | 1,116 | 13.7 |

With 255 hosts and 1 GiB, reading cuts took 44% of the CPU time after the first spill. Each candidate waited for six cache misses in turn, and 255 threads spun on the dictionary's monitor. Keys
are now read in groups of 128, and a few cuts at a time. A read that takes over 25 ms no longer counts against that limit, so a slow ranking delays no other. Without a limit on those, all
first reads after a restart ran at once, and the first acknowledgement waited 5 s for a core.

## Left

- A restart with 100 rankings took 12 to 17 s on that machine. Each ranking's journal is decoded report by report, about 0.2 ms each, and has up to 1,000.
- A scan of a small ranking still passes the whole dictionary. One occurred in these runs.
- Each ranking's cache of cold counts may take 16 MB.
