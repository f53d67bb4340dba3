# A ranking did not publish the retirement of its only site

**Found by** a model writing a scenario for another bug. It was not run on real processes.

**How it showed.** A merge retired the only site of a regional ranking that it did not move. That ranking stayed `degraded`, with the site active.

**Cause.** The receiver's report retires the site, and its batch verifies only the rankings that are due. No report made the other ranking due.

**Fix.** An entry in which a merge retires a site verifies all rankings.

**Cost.** One verification of each ranking for each merge.

**Test.** The first answer of the scenario `unmoved-ranking-in-rebuild`.
