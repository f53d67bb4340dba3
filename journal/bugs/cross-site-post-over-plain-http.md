# Other websites could post over plain HTTP

**Found by.** A model testing the HTTP APIs and their limits. It suspected DNS rebinding too, which a forged `Host` header
confirmed.

**How it showed.** A page in Chromium saved an event and reset a site, on servers without tokens that it reached by a host name.

**Cause.** Only `Sec-Fetch-Site: cross-site` was refused, which browsers send only over HTTPS and to loopback names. `Origin` and
`Host` were not checked.

**Fix.** A write must be same-origin by `Sec-Fetch-Site`, or else by an `Origin` that equals a `Host` which no stranger's DNS can
resolve. A loopback server without tokens and HTTPS requires such a `Host` for reads too.

**Attempts and limits.** With `--allow-insecure-http` and no token, a rebinding page could still read, until [a later fix](rebound-name-reads-without-token.md).

**Cost.** A loopback server without tokens needs `--allow-insecure-http` to be reached under a name with a dot, other than that of
`--listen`.

**Test.** `HttpServerTest.acceptsBrowserPostsFromItsOwnOriginOnly` and `loopbackServerWithoutTokensRefusesPublicHostNames`.
