# Many periods that closed at once made healthy sites unreachable

**Found by** a model testing the cluster's core.

**Symptom.** With 30 hourly rankings and links of 64 kbit/s, both sites were unreachable for 13 s after each boundary, and `default` was not live.

**Cause.** The periods became final one by one. The leader committed each transition at once, and each sends the whole catalog to every site, which filled the links.

**Fix.** After a proposal the leader waits 100 ms for each other calendar ranking, and the next one has all transitions that are due by then. No site was unreachable in the case afterwards, also without UDP, or with 60 rankings at 128 kbit/s.

**Cost.** With 30 calendar rankings a transition, and so a final answer, can be 3 s later. One ranking never waits. The interval does not follow the links' rates.

**Test.** `PeriodCloserTest.proposalsAreSpacedByTheNumberOfCalendarRankings`.
