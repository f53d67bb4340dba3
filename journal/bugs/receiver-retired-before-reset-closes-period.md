# Retiring a lost receiver closed a period without the merged site

**Found by** a model testing the registration of merges.

**How it showed.** A period waited for a lost receiver. The operator retired it, reset it, and merged the kept directory into another site. The final answer excluded the merged site.

**Cause.** A retirement closes waiting periods, and only the reset makes the merged site active, so nothing was awaited between the two.

**First attempt.** The manual and the refusal gave the other order. Retiring first still closed the period.

**Fix.** A period awaits a merged site whose receiver is retired and has not reported it. Retiring the merged site again gives it the receiver's time of
retirement, which ends the wait. Without that, the only way out would be a reset, which also drops the receiver's reported counts.

**Cost.** To close such a period without the merged site takes a second `sites retire`. Periods up to the receiver's retirement then name both in `excluded_sites`.

**Tests.** `MergedSitePeriodTest.periodAwaitsAMergedSiteUntilItIsRetiredAfterItsLostReceiver`, and the scenarios `merged-site-is-retired-after-its-receiver` and `lost-receiver-is-replaced`.
