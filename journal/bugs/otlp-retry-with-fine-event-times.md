# An OTLP retry counted twice although its records had distinct times in nanoseconds

**Found by** a model testing 0.5.0: 100 for 50 records whose observed times were one whole millisecond.

**Cause.** `RecordTimes` saw only the observed time of a record that had both. That was meant to ignore an event time in milliseconds that a double has rounded, such as
`...122999808`, which looks finer than it is.

**Fix.** Both times are judged, each against those of its own kind. An event time beside an observed one is first rounded to microseconds.

**Cost.** None measured.

**Test.** `OtlpLogsTest.requestIsUniqueIfItsTimesAreFineEnough`.

## Still open: equal requests of two exporters count once

OTLP has no request id, so a retry and another exporter's request with the same bytes are the same input. These rules were considered, and none was built:

| Rule | Why not |
|---|---|
| A repeat on a connection that has delivered the first reply is new | A proxy keeps its connection to the site while the exporter's breaks, so real retries would count twice |
| A repeat from another address is new | A retry can take another proxy, and exporters on one host share an address |
| A repeat within the exporters' shortest backoff is new | A proxy retries at once, and batching delays two exporters' equal records by seconds |
| No default | Every lost reply counts a batch twice, which is far more frequent than equal fine times with equal resources |

`OtlpDeliveryTest.retryCountsOnceAcrossARestartAndManyOtherRequests` is also the test of this bug: the site cannot tell its second request from a new one.
