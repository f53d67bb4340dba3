# A window without a reporting site kept its events for ever

**Found by** three models separately: one checking the record of a cluster under faults, one testing the operator's tools, and one testing
the protocol.

**Symptom.** The only site of a regional ranking over 10 s stopped, was retired or changed its label. The ranking showed its last keys
indefinitely, as `live` once the site was retired, so an alert on a hot key never resolved.

**Cause.** A lost site's events expire when the window's start has passed them, and that start came only from the same ranking's other sites.

**Fix.** From feature level 4, a window that no site reports moves with `ClusterClock`: the earlier of the leader's time and that of most
reachable sites, less the 2 s by which clocks may differ unnoticed. Once all sites are retired, reads commit the entries that move it.

**Not chosen.** Using the entry's stamp whenever a site agrees with it is simpler. But a site's offset follows a step of the leader's clock
only two ticks later, so the first entry after a step would expire everything, irreversibly. The clock must have been steady for 5 s.

**Cost.** 25 bytes in a snapshot. Such a window empties up to 2 s later than a reported one. It still stands while no site of the whole cluster
is reachable and one is not retired, because nothing confirms the time then; that answer is `degraded`.

**Tests.** The scenario `unreported-window-expires.txt`, and `CatalogScenarioTest.readNeedsAnEntryWhileAWindowHasEventsOfAClusterOfRetiredSites`.
