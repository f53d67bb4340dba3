# A local cluster could not reopen after a merge, and a merge could read a half-installed copy

**Found by** a model that read the operator's tools. Neither was run before the fix.

**Causes.** `edgetopk cluster` started the merged site, which exits, and took that for a failure. `merge` opened a mirrored site's directory without
completing the installation of a copy that a crash had interrupted, as the site's own start does.

**Fix.** The cluster leaves merged sites out. `merge` completes the installation first.

**Tests.** `MergeIT.waitingPeriodGetsTheMergedEventsUpToTheFirstLateOne` does both.
