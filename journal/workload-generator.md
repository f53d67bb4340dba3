# Seeded streams with random access

## Problem

A full-scale run is 400 sites x 200,000 events/s for 15 minutes: over 70 billion events, 4.6 TB as text. They cannot be
stored for checking, so the checker must generate them again, on another machine, at watermarks that the system chose.
A feeder must also resume at any position after a crash, and cost little beside the site that it feeds.

## Decisions

**An event is a hash of its position.** SplitMix64 of (seed, site, position) gives 64 bits, which pick the key. Time is
derived from the position through a table of events per second, never the other way round, so a late feeder sends the
same events. Only `StrictMath` and integer arithmetic are used, because `Math.exp` may differ between processors.

**One small alias table.** An alias table over 5 million keys is 40 MB for each site, and has to be rebuilt whenever
popularity drifts. Rejection-inversion needs no table, but cannot take a factor for each key. The 15,360 most popular
keys get a bucket each, and the rest share 1,024 buckets of growing width. The table is 128 kB and is rebuilt once a
second under drift. The price is that the tail has no regional factors; a key there would need a factor of about 45 to
reach half of the 100th key's share.

| One thread of a busy 32-core AMD EPYC VM, 5 million keys | ns an event |
|---|---|
| Key ID, Zipf | 6.3 |
| Key ID, drifting with a flash crowd | 8.6 |
| Key ID, ties (two divisions) | 9.8 |
| The 64-byte line, written as 8-byte words | 21 |

Generating 200,000 events/s therefore takes 0.6% of a core. Sending them costs far more: 8 such sites took 0.4 cores,
most of it in the JDK's HTTP client. I kept that client, since it is the one that users of the Java library get.

**The flash crowd comes in bursts.** The hard case is 300 keys within 3 counts of rank 100. Independent draws cannot do
that: at a million counts each, their standard deviation is 1,000. Noise that cancels between sites fails too, since
sites cut at different instants. I worked out two schedules before writing one:

| Schedule | Standard deviation of a key's count at 400 sites, calculated |
|---|---|
| Each site cycles through the 300 keys, spread evenly over its stream | 8 |
| Each cycle is a contiguous burst, so only a cut inside a burst matters | 3 |

The bursts are in use. They make each site's counts of these keys more regular than real traffic would, which favors a
protocol that predicts counts, so WAN figures for this workload are on the low side for a crowd of this size.

**The crowd aims at rank 80, not 100.** At the expected count of rank 100, noise would often put 100 ordinary keys above
the whole crowd, and the boundary would not be contested at all. From rank 80, the 300 keys always span rank 100.

**The climb can take longer than 30 s.** After 10 minutes of counts, a climb of 30 s needs three times the normal
traffic by itself. The crowd is capped at 60% of a load of 1.6 times, and then needs about two minutes.

## The workloads in release 0.5

Keys are request paths. By default there are 5 million, of about 64 bytes, with Zipf exponent 0.9. Site sizes are
log-normal (sigma 0.7) and differ up to tenfold; `--rate` is their mean. Each site's rate varies by about 5% from second
to second.

| `--workload` | Traffic |
|---|---|
| `zipf` | The same distribution at every site. |
| `regional` | Each key has a log-normal factor in each of 12 regions (sigma 1.0), and another at each site (sigma 0.3). |
| `drifting` | Regional, and each key's log popularity follows a mean-reverting walk (sigma 0.5, 10 minutes). |
| `flash-crowd` | Regional. At `--flash-start` the load rises to 1.6 times, and 300 new keys (3k if that is fewer) climb for 30 s. They then stay within a few counts of each other, with rank k among them. The climb is longer if it would take over 60% of the traffic. |
| `mixed` | Regional, drifting from half of `--flash-start`, then the flash crowd as well. |
| `ties` | Zipf over groups of 7 keys with equal counts, so that key order decides most ranks. |
| `flat` | All keys equally likely. Exactness then needs nearly every count, so answers are late or blocked. |
| `video` | Live channels whose audiences differ up to threefold. Each has a new segment every 6 s, `--segment-rate` a second in all. |
| `cdn` | Drifting, with each popular object replaced by a new one every 10 minutes. A tenth is live video, and a tenth single-use keys. |
| `cdn-crowd` | `cdn`, then the flash crowd as well. |
| `channels` | Drifting, and half live video. Audiences differ a hundredfold, and 4 of 5 channels are watched in one region only. |
| `replay` | `video`, with 1.5% of the requests for a random earlier segment. |

`--single-use-share` adds single-use keys to any workload.

An event depends only on the workload options, k, the number of sites, the site's rank by ID and the event's position.
It is the same on every machine. Regional factors and drift apply to the 15,360 most popular keys.

### Records and rankings

With `--records`, an event is a line of the combined log format. It has one of 2 million clients, a status (0.5% are 5xx), a size
(log-normal for each object, and a tenth partial) and the time of its batch.
