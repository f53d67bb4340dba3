# A batch that was never written got `outcome_unknown`

- **Found by:** a model testing the site's storage.
- **Symptom:** with its only mirror down, a site answered 500 "do not send it again" for a batch that the store had refused.
  The batch never counted.
- **Cause:** `IngestQueue.refuseWaiting` gave that error to every member of the waiting group, including refusals and dry
  runs.
- **Fix:** it asks the store for the group's pending results. Only a saved batch has an unknown outcome, and the others get
  503 `not_ready`. They do not get the store's own refusal, since a sequence conflict can refer to an unconfirmed batch.
- **Cost:** none.
- **Tests:** `IngestQueueTest.onlyAWrittenBatchHasAnUnknownOutcome` and `batchOfAFailedWriteCanBeSentAgain`.
