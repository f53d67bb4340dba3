# The leader's cost per entry

## Problem

At 4,000 sites the leader holds 1.3 million entries, and its protocol runs on one thread. It needed about 1 s for each
tick of 1 s. Reading those entries once takes 21 ms on this VM.

## Method

The calls that the leader received in `benchmarks/wan sites-4000-young` were recorded, and replayed against each build.
A hash of all frames sent and all rankings showed that a change kept the behaviour. The VM was shared, so differences
below 15% are noise.

## What was found

| Finding | Share of the old profile | Change |
|---|---|---|
| The key pool kept only the keys near rank k. Each site had its own copy of every other key, so each lookup missed the cache and compared bytes | 21% in `Key.equals`, and much of the 29% in the verifier's lookup | Pool every tracked key |
| `getWeight` scanned all keys, several times in each planner pass | 12% | Keep the weight in `EntryList` |
| A plan or a new key rebuilt the certificate as objects, with a hash map of all its keys | 5% | Copy columns; index only the new keys |
| Each site's plan built two hash maps | Rounds only | `PlanBuilder` indexes the targets once |

Together, and not separated: 105.8 s of CPU for the replay became 35.5 s, and a late tick about 340 ms instead of 950.
With 400 sites from empty it was 4.6 against 2.7 s.

## Wrong guesses

- I expected the allocation of an `Entry` for each visit to matter, and flattened the record for escape analysis. The
  compiler still allocates some. Raising its inlining limits changed nothing (37.5 against 35.5 s).
- Huge pages (36.3 s), a small young generation (36.7 s) and a pre-touched heap (31.5 s) did little.
- I planned to warm up the JIT compiler at start. The first busy second took 886 ms in a cold JVM, and a similar one
  753 ms in a warm JVM, so I did not.

The profile is now flat: 36% decoding, 18% verifying (36 ns an entry), 16% planning. A third of the decoding was the
DEFLATE dictionary for new keys, which went from 16 to 4 KiB.

## Latency

On real machines the delay at 4,000 sites was then 1.96 to 2.03 s. Three things were on its path for no reason:

- The planner ran before the driver could publish. It now runs in the next step.
- The pause that collects late reports, 1 ms for 2,500 entries, also held back a tick's first batch: 520 ms, and 960 ms in
  a flash crowd. It now applies to late reports only, and is a quarter as long.
- Near sites' reports waited for the distant ones before being decoded. They are now applied 500 at a time, unverified.

Keeping running sums in place of a pure verifier would save at most the 50 ms that it takes, and would put state that
can drift into the one function that must be right. Not built.
