# Rounding sums of weights

[Levels](quantized-counts.md) have since replaced the fixed precision.

## Problem
An exact count by bytes took 23 bits, against 5 for requests, and `heavy` was the dearest of six rankings. The order needs only enough
bits to tell neighbors apart. A rounding error is part of the certified bounds, so it can cost a round but never a wrong answer.

## Options
Simulated, seed 1, one run each. The first rule rounded to a fraction of the key's deviation, which the planner changed with the age of
the counts. `heavy` fell from 161 to about 100 bytes/s of payload. A tenth of its steps made six rankings dearer, 490 against 443,
because each round asked for every count exactly.

The second rule rounds to a number of significant bits. Under Zipf's law, two of k totals are within a relative error e of each other in
about k² e of the ticks, at any age and rate, so the precision is constant. A round asks for the unproved keys alone.

| `heavy` alone, 20 sites | 240 s: IP bytes/s; rounds/s | 400 s |
|---|---|---|
| Fraction of the deviation | 184.5; 0.021 | |
| 1/e = 400 k² | 193; 0.017 | |
| **100 k²** | 181; 0.021 | |
| 25 k² | 170; 0.025 | 156; 0.020 |
| 12 k² | | 149; 0.015 |
| 6 k² | | 157; 0.070 |
| 3 k² | | 162; 0.115 |

25 was chosen first, a factor of two from where the rounds rise. With 400 sites, all 7 rounds of `six` in 180 s were then of this kind, and
a round is what passes 2 s there. On 100 sites for 900 s with two seeds, 100 k² has 0.008 rounds/s against 0.009 and 0.018, for 141 against 135 IP bytes/s. Counts of requests are not rounded: an error of 1 would need 260,000 events of a key
at one site.
