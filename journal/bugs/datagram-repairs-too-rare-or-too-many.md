# Lost datagrams were requested too rarely, or repeated too often

**Found by** a model testing 0.5.0 on links with a queue of 100 ms, and by seed 6639 of the simulator.

**Symptoms.** A site stopped in every ranking for 6 to 9 s on an idle link. In the seed, the leader sent 180 kB of repetitions for 7.5 kB, and the site found the next leader 39 s late.

**Causes.** Any response made `LinkEnd` believe that its peer was only late, so it left TLS out and tripled its wait, although it knew of a gap. And every copy of every request repeated all unacknowledged frames.

**Fix.** While a frame is known to be lost, requests use both paths in every round trip. A frame is repeated once, and again only while it is the oldest, at doubling intervals. A small one may answer each copy of a request, up to one
datagram's bytes, because a report must survive two lost responses within 2 s.

| rule, on a link at 1% of its stated rate | datagram bytes for 30 frames of 250 bytes (8,850 with headers) |
|---|---|
| Before | 267,800 |
| Every frame at doubling intervals | 64,935 |
| Only the oldest frame after the first repetition | Below 44,250, the test's limit |

**Tried and dropped.** Sending an urgent frame's copy only into a backlog of 50 ms kept copies from displacing later frames in a short queue. But it left every frame above 800 bytes without a copy at 256 kbit/s, and bursts overflow such a
queue without any copy.

**A late report at 5% loss.** `FaultDelayTest` then failed with 2.005 s, on 100 sites with a round trip of 300 ms. I suspected the new rule, but 40 seeds showed the same tail before it: a run had a report that needed a second
request in 6 seeds before (1 over 2 s), and in 6 after (3 over 2 s). A request and its two copies fail together with the one on TLS once in 10,000 repairs, and a run has 1,100. A third copy, only on such round trips and after
recent loss, left 1 seed of 40.

**Cost.** A second loss in one burst waits a round trip, unless TLS delivers it first. On a long, lossy link a repair takes one more request and response.

**Test.** `CongestedLinkTest`, and seed 6639 in `SimulationTest`.
