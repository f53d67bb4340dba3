# A rejected record's offset was stored as counted

- **Found by:** a model testing the site's storage.
- **Symptom:** 5 rejected records, sent again with the right parameters, were skipped as `repeated`.
- **Cause:** to store fewer gaps, the range of the previous event was extended over adjacent rejected records.
- **Fix:** that extension is deleted. Offsets that an earlier release has marked cannot be told from counted ones, and stay
  marked.
- **Cost:** about 10 bytes on disk for each run of rejected records in a source.
- **Tests:** `BatchBuilderTest.offsetOfARejectedRecordCountsWhenItIsSentAgain`.
