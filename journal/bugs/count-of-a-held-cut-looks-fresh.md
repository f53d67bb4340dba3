# `/count` gave old counts with `stale: false`

**Found by** a model testing the whole cluster under load, which saw counts of up to 15 s before. Another could not make a site hold its cut.

**Cause.** A site answers a count query from its latest cut, and the leader took every reply for a fresh one. A site keeps one cut while a resolution lasts over 3 s.

**Fix.** A site answers only from a cut of at most 2 s. Otherwise the query waits for the next cut, and after 1.5 s the leader gives that site's certified bounds as `stale`.
A first test held no cut, because the planner does not run while its one round is open. It takes a round that ends without a proof.

**Cost.** While cuts are held, a query takes 1.5 s, and gives ranges.

**Test.** `CountQueryTest.countOfAHeldCutIsStale`.
