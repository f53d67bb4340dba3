# Many short JSON lines with syntax errors stopped `ship` at every start

Found by a model testing the clients: no line after them was shipped, even with `--allow-mismatches`.

**Cause.** The site refuses a body with more than 50,000 syntax errors, and each start built the same batch.

**Fix.** A batch of JSON has at most 50,000 lines. Splitting it only after the refusal was tried and dropped: the shipper's format check parses the batch first, with the same limit.

**Cost.** A backlog of JSON lines under 84 bytes takes more batches. This was not timed.

**Test.** `SavedPositionTest.splitsABatchWithMoreJsonSyntaxErrorsThanTheSiteAccepts`.
