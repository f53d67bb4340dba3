# The manual's order for replacing a receiver closed a period without the merged site

**Found by** a model testing the registration of merges.

**How it showed.** A period waited for a lost receiver. The operator retired it, reset it, and merged the kept directory into another site. The final answer excluded the merged site.

**Cause.** The manual and the refusal gave that order. A retirement closes waiting periods, and only the reset makes the merged site active, so nothing was awaited between the two.

**Fix.** Both give the other order, with which the tester's final answer had the events. Retiring first still closes the period, and names both sites in `excluded_sites`.

**Test.** The scenario `lost-receiver-is-replaced`. The other order is open, as the known-bug case `retired-receiver-closes-period-without-merged-site`.
