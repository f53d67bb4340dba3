# A rebuild dropped a retired site from regional rankings

**Found by** a model testing the operator's tools.

**How it showed.** In a rebuild, a lost site was retired before any other had connected. A regional ranking's final answer then had `scope: all`, and lacked that site
and its top key. `sites reset` had the same effect.

**Cause.** A site with unknown labels belonged to every ranking only while it was awaited. Both commands end that, so the rankings that the first hello restored omitted it.

**Fix.** From feature level 4 on, such a site belongs to every ranking until it connects. The snapshot has a flag for that.

**Cost.** Rankings of other regions list it too. Their periods that began before its retirement name it in `excluded_sites`, and after a reset they wait until it connects or is retired.

**Test.** The scenario `site-given-up-in-rebuild`.
