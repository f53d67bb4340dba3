# An expired final answer was replaced by a view that was not final

**Found by** a model testing the operator's tools.

**How it showed.** For an hour after a final answer had expired, `history?period=` gave the period's last live view, which lacks the events of the grace.

**Cause.** The final answer is stored 1 ms before the period's end. If that is a UTC hour, the sample at the end is in the next file, which expires an hour later.

**Fix.** A closed period has a last view only if the history has a sample from before its end. Otherwise the response is 404. A ranking's samples are deleted before its final answers.

**Rejected.** Comparing the period with the retention would fail after a restart, which can move the time of expiry back.

**Test.** `HistoryApiTest.sampleAtTheEndOfAnExpiredPeriodIsNotItsAnswer`.
