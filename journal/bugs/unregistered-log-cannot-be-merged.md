# A directory whose log no site had could not be merged

**Found by** a model testing the registration of merges, which had introduced the bug.

**How it showed.** `merge` refused the old directory of a reset site, and one that release 0.3 had merged before a rebuild. The error advised starting a site on it,
which was impossible. The events of both intact directories stayed uncounted.

**Cause.** A merge is registered under the site that has its log. A reset and a rebuild by 0.3 remove that link.

**Fix.** The registration adds a site `log-LOG_ID`, with the labels that the directory's rankings require. Accepting the merge without a site was rejected, because
no listed watermark would cover its events, and their loss would not be flagged.

**Cost.** Answers list that site. The merge is refused while a site that is not retired has no log, because the directory may be its own.

**Test.** The scenario `merge-of-unregistered-log`.
