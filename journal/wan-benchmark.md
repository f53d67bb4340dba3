# WAN benchmark

## Problem
The headline figure is for 400 sites at 80 million events/s. Ten minutes are 48 billion events, and tuning needs many
such runs, each with an exact check of every answer.

## Traffic
| option | verdict |
|---|---|
| Real events in the real store | At the store's few million events/s a core, hours for one run |
| Draw a count only when the protocol reads it | The cheapest, but the ground truth needs every key that could matter at every cut |
| Poisson increments for 4,000 keys at every site and cut; the tail only advances the watermark | Chosen: 1.6 million draws a tick |

Choosing the 4,000 by global rank would omit regional favourites, which are the keys that pass a border. They are chosen
by their largest share in any region. A counter shows when a site searches low enough to meet the tail.

A flash crowd "within 3 counts" is a property of the global totals, which sites that seal independently cannot keep.
The first site to seal in a tick therefore draws the crowd's increments for all sites.

A scenario was meant to take seconds. At 400 sites it takes one to two minutes, of which about a third is the model and
the checks, and the rest the protocol classes of 400 sites and a leader. `--sites 100` is the way to iterate.

## Baselines
Each has every cheap trick that applies to it: keys sent once, counts coded against a prediction, pushed instead of
requested reports. That matters. With them, textbook offsets cost about 700 B a tick on regional traffic, so no protocol
can be 6 times cheaper: the keepalive alone is about 130 B.

Per-tick deltas are charged their entropy, because compressing 400 real messages of 100 kB in every tick would take
longer than everything else, and a lower bound is the stricter opponent.

Running the baselines on the protocol's own cuts was rejected: when the protocol holds a cut, as on flat traffic, they
would get no ticks. They run on the same seed instead, which differs only in the Poisson noise.

## What the model hides
Computation takes no time in it. The first packet capture of 50 real sites on a busy machine showed two effects of
that, neither of which the simulation had shown:
- Cold JVMs handled their schedules up to 150 ms late. The leader took the resulting clock offset for a round trip, and
  kept the tick at 1,000 ms instead of 1,500 ms.
- 44 of the 50 sites had opened a relay before the cluster was formed, and kept reporting through it.

## Agreement with a packet capture

Before the full-scale runs, the byte accounting was checked on loopback: 50 site processes, `load --workload regional --rate
20000`, minutes 2 to 4, against `benchmarks/wan regional-young --sites 50 --rate 20000 --seconds 120` with seeds 1 to 3. The
capture had 0.665 messages and 132.9 IP bytes per site per second, and the simulator 0.667 to 0.675 and 129.7 to 133.8.
The capture's 799,716 bytes equal the sites' own byte counters, plus 104 bytes for each of 4,000 messages and 200 probes.

The block of 18 s with 8 lost sites, on seed 9001, was a key that rose to rank 100 and that five of them had never tracked.
It was uncertain by their borders, 1.65 million counts.
