# A ranking kept obsolete time zone rules

**Found by** a model that listed the known ways to break the promises.

**How it showed.** After a JDK update that moved a zone, an existing ranking kept the old boundaries. `rankings create` took the new rules only before they were in effect.

**Cause.** The definition carries the rules, so that all nodes agree, and nothing updated them.

**Fix.** The leader joins the old rules and its JDK's (`ZoneRuleUpdates`), so that no past boundary moves. If the offset is already another, it changes at the end of the current period.
That period keeps its start, because the sites have counted by it. Rules that no coordinator's JDK has stay unknown.

**Rejected.** Taking the leader's rules at once: replicas with different JDKs would alternate, and a site that is cut off would count by the old rules without a flag. So all replicas
must report one version of the database, and all sites must be reachable.

**Tests.** `ZoneRuleUpdatesTest`, and `PeriodCloserTest.newRulesOfTheZoneAreProposedOnceEveryReplicaHasThemAndEverySiteIsReachable`.
