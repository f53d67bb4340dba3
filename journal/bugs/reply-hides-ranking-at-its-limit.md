# The reply called a batch counted that a ranking at its limit had left out

- **Found by:** a model reading the site's documented limits.
- **Symptom:** a batch that would take a total past 2^60 got a plain 200, although that ranking left it out.
- **Cause:** the rankings' outcomes were computed before `CommitGroup` selected the rankings that count the batch.
- **Fix:** the reply has `over_limit` for each such ranking, also if only the counts of its final answers are full. An OTLP reply has a warning. `ship` prints it, and counts the
  lines as skipped. A retry gets it for every ranking that may lack the batch, because the log does not record which ones do.
- **Other attempts:** none. Refusing the batch would let one full ranking stop the ingest of all others.
- **Cost:** none. The ranking itself stays `blocked` with `total_limit`: its totals must fit 64 bits when the sites are added.
- **Tests:** `WindowTest.outcomeNamesTheRankingsThatLeaveABatchOut`, `SiteServerTest.replyNamesARankingAtItsLimit`.
