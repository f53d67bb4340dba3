# Changing k reset the grace

**Found by** a model testing the operator's tools.

**How it showed.** `rankings create --k 50` on a ranking with `--grace 30m --exact-counts` closed the next period after one minute, and ended exact counts.

**Cause.** The request's defaults were filled in before it was compared with the existing ranking.

**Fix.** `RankingChanges` takes an omitted `k`, `exact_counts` or `grace`, and the zone's rules, from the existing ranking. It reads them after a barrier, not
in the command, so of two concurrent changes of one ranking the later can undo the earlier.

**Cost.** A request that relied on an omission to restore a default must name the value.

**Test.** `AdminApiTest.omittedSettingsOfAnExistingRankingKeepTheirValues`.
