# A rebuild left a merged site active

**Found by** a model testing the registration of merges, which had introduced the bug.

**How it showed.** A receiver gained a label of its merged site. After a rebuild, `default` stayed `degraded`, and a calendar period waited for the merged site.

**Cause.** The site was retired once the receiver had reported its log in each ranking that its present labels select. The merge had never moved the regional one.

**Fix.** The registration has the receiver's labels, and only the rankings that they select are required. A repeated merge registers the present labels.

**Cost.** Those labels in each registered merge, in format version 4.

**Test.** The scenario `receiver-gains-label-before-rebuild`.

**A remainder,** found by another such model: a site stayed active if every ranking that its merge had moved was deleted, and one that it could not move was left. Only the moved rankings count for that.
The scenario `moved-rankings-are-deleted` shows it.
