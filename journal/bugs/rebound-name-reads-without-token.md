# A page that rebinds its DNS name could read the rankings

- **Found by:** a model testing the HTTP APIs.
- **Symptom:** with `--allow-insecure-http` and no token, a GET with any `Host` was answered.
- **Cause:** [the first fix](cross-site-post-over-plain-http.md) exempted such servers, because it knew no list of their names.
- **Fix:** reads need a `Host` that no stranger's DNS resolves, or one of the server's own: that of `--listen`, or a name in the node's
  certificate. The operator already declares those with `certs --site s1=NAME`, so there is no new option.
- **Options that lost:** telling browsers from programs by their headers, since a page can set `User-Agent` and a proxy removes the rest. Checking
  writes too: a browser's write has an `Origin`, which is checked, and Vector drops a batch on 403.
- **Cost:** such a server refuses reads under any other name with a dot, including the status request with which `ship` starts.
- **Test:** `HttpServerTest.insecureServerAnswersReadsUnderItsOwnNamesOnly`.
