# One version had different rates on different replicas

**Found by** a model that listed the known ways to break the promises.

**How it showed.** With `rates=true`, a replica that had restarted gave a version other rates than its peers. By the code, `count_min` could differ too, and a step of
the leader's wall clock made the rates false for 30 s.

**Cause.** The samples behind both were not in the snapshot, and were timed by the wall clock.

**Fix.** From feature level 4 the snapshot has them (`TrendSnapshot`). They are timed by the leader's monotonic clock, within one term.

**Rejected.** Leaving `count_min` as it is proved would let the dashboard's counts fall, and would not align the rates.

**Cost.** A snapshot has up to 12 samples of each ranking, and loading one copies its bytes once more. Rates are absent for a tick after an election.

**Tests.** `CurrentViewApiTest.replicaThatLoadsASnapshotGivesAVersionTheSameRates`, `RankingTrendTest.stepOfTheWallClockDoesNotChangeARate`.
