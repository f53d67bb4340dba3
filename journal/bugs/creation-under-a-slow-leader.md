# A creation took the time of a leader whose clock was behind

**Found by** a model testing 0.5.0.

**Symptom.** With only the leader's clock 2 hours slow, a ranking with `ttl=1h` was deleted at once, and an hourly one got `live` final answers for time before it existed.

**Cause.** A creation was dated by the entry's stamp, but expired and closed by the cluster's clock. The only check of the stamp looked for a fast clock.

**Fix.** `ClusterClock.getCreationTimeMs` takes the cluster's time if the stamp is behind it. While that is unknown after an election, it continues the previous term's time.
Such a time counts as unconfirmed, so gaps are judged by positions alone.

**A wrong first fix** also added the sites' median offset. A second model showed that it can still refer to a slow former leader, which dated the creation 2 hours ahead.

**Not chosen.** Refusing the command until the time is known would delay every creation by 5 s after an election, and refuse all while the sites' clocks disagree.

**Test.** `QueryLifecycleTest.rankingThatIsCreatedUnderASlowLeadersClockHasTheClustersTime`.
