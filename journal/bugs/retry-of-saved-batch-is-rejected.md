# The retry of a saved batch got 400

- **Found by:** a model testing the clients.
- **Symptom:** a producer repeated a saved batch after the only ranking that used its fields was deleted. It got `invalid_records`,
  which says that the sequence is unused.
- **Cause:** a wholly rejected body was answered before the store compared its sequence and fingerprint.
- **Fix:** the dry run that confirms a rejection carries the producer's stamp. A saved batch is a duplicate, and one that is too old to
  compare gets 409.
- **Other attempts:** none.
- **Cost:** while the store refuses batches, a producer's invalid body gets that 429 or 503 instead of 400. The duplicate's reply has
  `"rejected": 0`, because the first reply's rejections are not stored.
- **Tests:** `RejectedRetryTest`.
