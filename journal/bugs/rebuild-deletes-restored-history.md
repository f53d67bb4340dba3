# A rebuild deleted the restored history of rankings that it had not recovered yet

**Found by** a model that read the operator's tools.

**Cause.** A replica deletes every history directory that its catalog lacks. In a rebuild the catalog comes from the sites, and the first one to report can be behind. `rankings list` shows
that catalog, which is when the manual says to restore.

**Fix.** Nothing is deleted until every site of the roster has reported, or is retired or reset. No ranking can be deleted before that either.

**Cost.** The retention does not apply meanwhile.

**Test.** `HistoryCopyTest.rebuiltClusterKeepsTheRestoredHistoryOfARankingThatItMayStillRecover`.
