# `sites list` and the site metrics read only one ranking

**Found by** a model testing the commands and metrics.

**How it showed.** A site that no ranking selects was in neither `sites list` nor the metrics, so its failure raised no alert. `edgetopk_site_late`
was 0 for a site whose clock made it stale in a window only.

**Cause.** Both took the sites from one ranking's answer.

**Fix.** Both start from the registry, which `/v1/sites` now describes with a state and reachability. `edgetopk_site_late` covers every ranking that is not blocked.

A model testing this found that a site which had left its only ranking was listed as `retired` once it was down. The registry's state now decides.

**Cost.** The JSON of a site in no ranking has no watermark.

**Tests.** `CoordinatorServerTest.siteMetricsCoverEveryRankingAndSitesInNone`, and the end of the regional test in `CurrentViewIT`.
