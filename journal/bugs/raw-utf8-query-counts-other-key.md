# Raw UTF-8 in a query named another key

**Found by.** A model testing the HTTP APIs and their limits.

**How it showed.** `curl '.../count?key=/vidéo/a.mp4'` got a count of 0, for `/vidÃ©o/a.mp4`.

**Cause.** Netty reads the request line as ISO 8859-1, decodes only percent-encoded bytes as UTF-8, and replaces invalid
sequences.

**Fix.** Raw bytes are decoded like percent-encoded ones, and a target that is not UTF-8 gets 400.

**Cost.** None.

**Test.** `HttpServerTest.decodesRawUtf8InTheTargetAndRefusesOtherBytes`.
