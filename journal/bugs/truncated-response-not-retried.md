# A response that ended early was not retried

Found by a model testing the clients and connectors: one connection that closed inside a response ended a `Producer` and `ship --follow`.

**Cause.** `HttpURLConnection` takes the end of the connection for the end of the body or the headers, and invalid JSON counted as a permanent failure.

**Fix.** `BlockingExchange` compares the length with `Content-Length`, or without one checks that the JSON is complete. It has no cost.

**Test.** `SiteClientTest.repeatsARequestWhoseResponseIsTruncated`.
