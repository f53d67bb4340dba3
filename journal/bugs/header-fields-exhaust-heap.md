# Short header fields exhausted a site's heap

**Found by.** A model testing the HTTP APIs and their limits.

**How it showed.** 1,500 connections without a token, each with 16,000 bytes of `a:b` fields, ended a site of 2 GiB with
`OutOfMemoryError`.

**Cause.** Only the bytes of a header section were limited, and each field of 5 bytes takes about 130 of the heap. Trailers and
pipelined requests had the same gap.

**Fix.** A header or trailer section has at most 128 fields. All connections together hold at most 65,536 pipelined messages and
fields, and one that exceeds this is closed.

**Cost.** A request with more fields gets 400.

**Test.** `HttpServerTest.limitsTheNumberOfHeaderAndTrailerFields` and
`closesConnectionsWhosePipelinedRequestsExceedTheSharedLimit`.
