# Merged sites counted against a rebuild's majority

**Found by** a model testing the registration of merges, which had introduced the bug.

**How it showed.** Two of a roster's three sites had reported, and `/v1/topk/current` stayed 503.

**Cause.** The majority was taken over all records, including those of two merged sites, which never report.

**Fix.** Merged sites count neither for it nor against it. It has no cost.

**Test.** The scenario `merged-sites-in-rebuild-quorum`.
