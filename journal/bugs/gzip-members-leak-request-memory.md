# A gzip body of empty members leaked request memory

**Found by.** A model testing the HTTP APIs and their limits.

**How it showed.** After 33 requests to `/healthz` without a token, a site refused every batch with 429 until its restart.

**Cause.** JDK 17's `GZIPInputStream` recurses for each empty member. The `StackOverflowError` skipped the release of the body,
and routes that take no body stored and decoded one.

**Fix.** The decoder iterates. An `Error` of a handler gives 500 and releases the body. A body is discarded as it arrives unless
its route reads one.

**Cost.** None.

**Test.** `HttpServerTest.decodesAGzipBodyOfManyEmptyMembers`, `releasesTheBodyWhenAHandlerThrowsAnError` and
`neitherStoresNorDecodesABodyThatNoHandlerReads`.
