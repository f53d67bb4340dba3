# Where the time goes

## The question

At 400 sites and 200,000 events/s, release 0.4.0 is late at a start, a new hour, a period's closing and a failover. In each of those, are the
machines computing, sending, on disk or waiting, and who is last? One machine of 32 cores can feed about 30 sites at that rate, and the leader's
work and the slowest of 400 links only show at full size.

## The run

Release 0.4.0 (2d298932), one run of 230 s on 2027-01-10. 400 sites on 50 virtual machines of 8 cores (AMD EPYC), which also ran the feeders; three coordinators and
the reader on 4 cores each. Round trips of 80 ms (s1 to s160), 180 ms (to s352) and 300 ms, 1% loss each way, an MTU of 1,500, and 2.05 Mbit/s for each machine's
eight sites. `benchmarks/load/multi-host` with `--workload cdn --rate 200000 --batch-interval 100ms --seed 9101`, on `default` and one hourly ranking.
The hour began at second 90 and was closed from 150; the leader was killed at 180, and started again at 200.
All 2,749 versions matched a recount of the 18.4 billion events, of which 5.7% took over 2 s. A site sent and received 697 IP bytes/s.

`benchmarks/load/sample-threads` ran on every machine, and `benchmarks/load/summarize-phases` made the figures. A site has *finished* a phase when both rankings count the event
of that phase that waited longest. Its shares are measured over that wait, in samples of 0.5 s. They can overlap, since threads run side by side.

| Phase | Limit, s | Half, s | 90%, s | Last, s | Long tail, s | Sites: computing | waiting for a core | on disk | sending | Leader: computing | waiting for a core | Waiting for |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| First events | 1.7 | 6.26 | 6.46 | 6.55 | 0.09 | 19% | 22% | 6% | 9% | 33% | 28% | Seven rounds of two rankings, one after another |
| Steady, seconds 20 to 85 | 1.2 | 1.74 | 1.80 | 1.84 | 0.04 | 9% | 2% | 4% | 1% | 10% | 1% | The tick, and then a round: the worst of 65 ticks |
| New hour | 1.7 | 2.65 | 2.71 | 2.75 | 0.04 | 11% | 8% | 7% | 8% | 19% | 7% | The tick, and two rounds |
| Hour closed | 1.2 | 1.35 | 1.41 | 2.41 | 1.00 | 9% | 4% | 4% | 5% | 12% | 2% | The tick |
| Leader killed | 1.4 | 2.30 | 2.36 | 2.64 | 0.28 | 9% | 3% | 6% | 2% | 11% | 10% | The tick, the election (0.27 s), the sites' new sessions, the next report |
| Replica returns | 1.2 | 1.37 | 1.44 | 2.34 | 0.90 | 8% | 2% | 4% | 3% | 6% | 1% | The tick |
| Steady, seconds 214 to 227 | 1.2 | 1.34 | 1.40 | 1.67 | 0.27 | 8% | 1% | 3% | 1% | 7% | 1% | The tick |

*Computing* is a site's writer and cut readers, and the leader's protocol thread. *Sending* is the uplink's bytes over 256 kbit/s. The leader was on disk for at most 5%.
Acknowledgements took 13 to 16 ms (median) and 68 to 108 ms (p99); in the first 10 s, 24 and 366 ms.

**The limit** is for the worst event, with free computation and no loss. It waits a tick of 1 s and travels 0.15 s, and the commit takes a few milliseconds: 1.2 s. Young
counts need one round more (0.3 s), and about 3 kB of key names each way (0.2 s): 1.7 s. A failover adds at least the election: 1.4 s. One lost packet on a far link adds 0.3 s to each.

## Why the last ones were last

| Phase | Cause |
|---|---|
| First events, new hour, steady | Nobody is last. One proof covers all sites, so they differ only by when their batches were acknowledged |
| Hour closed, replica returns | Two sites each, on links of 180 ms, were a whole tick later than the rest. Their machines were no busier than the others. In both phases TCP carries bursts (bytes in flight at 23% and 11% of the probes, against 1%), so I suspect a lost segment and its timeout. The samples cannot prove that |
| Leader killed | The last eight had TCP bytes in flight at 30% of the probes, against 25%, and no more work. They are on links of 80 and 180 ms, so distance is not the cause |

## What follows

- **The machines mostly wait, so the coordination must change.** No phase keeps a site's threads or its link more than a fifth busy. A start sends 18 kB up and 12 kB down for each site,
  which takes its link 0.6 s of the 6.5.
- **A start is 3.9 times its limit, and the only phase beyond twice.** The leader had the first entries after 1.9 s, all of them after 4.1 s, and the first watch list after 5.1 s. Each step
  waits for the one before. Cold JVMs stretch them: compiling takes 1.18 of the leader's 2.33 cores, and 0.22 of a site's 0.49, and the threads that matter wait for a core about as long as they run.
- **A new leader is cold as well.** It compiles on 0.61 core during the failover, and its protocol thread waits for a core as long as it computes.
- **The tail matters only where a site misses a whole tick.** That is all that makes a closing or a replica's return late.

I expected the links to be the limit at a start, because key names are most of its bytes. They are not, with two rankings: shorter names help only as far as they remove a step.
Eight sites share a machine's 2.05 Mbit/s here, so a single site can burst beyond its 256 kbit/s.

A first attempt was discarded after 20 s, because its feeders had only 2 s to start, and so began with a burst.
