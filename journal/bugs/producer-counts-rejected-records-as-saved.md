# `RecordProducer` reported rejected records as saved

**Found by** a model testing the clients: 23 of 41,180 records in one run. The site's counts were right.

**Cause.** If a batch was saved, its response lost, and the retry refused with 413, the producer counted every line as saved.

**Fix.** It parses that batch as the site does. A record that only the site's rankings make invalid is still reported as saved.

**Test.** `ProducerTest.countsTheRejectedRecordsOfASavedBatchWhoseRetryIsTooLarge`.
