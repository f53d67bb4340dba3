# `sites list` and `/readyz` failed while a restored cluster waited for one site

**Found by** a model testing 0.5.0.

**Symptom.** After a restore with one site down, `sites list` retried until its timeout, and `/readyz` kept a proxy from serving the current view.

**Cause.** Both needed an answer over all sites, which a recovery publishes last.

**Fix.** `sites list` reads the current view until there is a prefix, and lists the other sites without a watermark. A replica is ready once any ranking has a current view.

**Test.** `GroupStartTest.restoredGroupServesOnlyTheSitesThatHaveReported` covers `/readyz`.
