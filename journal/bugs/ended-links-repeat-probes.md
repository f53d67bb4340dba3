# Each dead link made a site probe all others again

**Found by** the simulator's check of idle sites, once it modelled the transport's suspicion of a link: 7 probes in 6 s, with a limit of 5.

**Cause.** A suspicion probes every link. Each dead one that this revealed then caused another round.

**Fix.** The end of an idle link causes no round within 2 s of one. Raising the check's limit was rejected.

**Cost.** A link that is dropped within those 2 s is found by a later probe.

**Test.** `LeaderSearchTest.linkThatAProbeOfAllLinksEndsCausesNoOther`.
