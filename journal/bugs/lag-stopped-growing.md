# `lag_ms` stopped growing while an answer did not change

- **Found by:** a model testing the history.
- **Symptom:** a blocked answer showed a lag of 5 s for a site that had been down for 30 s.
- **Cause:** a lag is no reason for a new version, and an answer without a fresh site gets no other.
- **Fix:** from feature level 4 on, such an answer has -1 for every lag. Any other is replaced within 2 s.
- **Rejected:** computing the lag for each read, which would give one version different contents.
- **Cost:** no lag is shown while all sites are stale, also under overload.
- **Test:** `SiteLagTest`.
