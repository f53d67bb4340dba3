# A site that adopted a ranking late was taken as complete

- **Found by:** models testing the history and the upgrade.
- **Symptom:** a site that was partitioned while an hourly ranking was created acknowledged 1,000 events. The final answer lacked
  them, and was `live`. So was that of a period in which a retired site of release 0.2 had saved events before its upgrade.
- **Cause:** a site counts from its own adoption, and nothing recorded that this came after events which the ranking should count.
- **Fix:** the registration's frame also logs a window damage up to the last batch's time. The site is stale in the final answers and
  live windows that start by then. The record existed for wrong clocks, so no format changes.
- **Other attempts:** none. The events cannot be counted afterwards, because the log has only the keys of the rankings of its time.
- **Cost:** a leader failure during a creation can make the ranking `degraded` for its first window. The simulator and the promise check
  accept that flag only for a site whose ranking omits a batch from over 2 s after the creation.
- **Not fixed:** a ranking is not flagged that a site missed altogether while it ran release 0.2, which logs no batch times.
- **Follow-ups:** [adoption-gaps-were-misjudged.md](adoption-gaps-were-misjudged.md) has a regression of this fix, and the gaps that it left.
- **Tests:** `AdoptionGapsTest`.
