# One JSON element beyond a limit failed its batch

- **Found by:** a model comparing the manual's promises with each other.
- **Symptom:** in `application/json`, a field name over 1,024 bytes, 65 levels or a number of 1,001 digits gave 400, on which Vector drops the batch.
- **Cause:** Jackson cannot continue after it has enforced a limit, and the reader took that for a syntax error.
- **Fix:** the reader finds the element's end by its brackets and quotes, rejects it, and starts a new parser there.
- **Option that lost:** lifting Jackson's limits and checking them outside. It allocates an object for each level, and caches names across bodies.
- **Cost:** a syntax error inside such an element is not noticed. The elements count towards the 50,000 syntax errors of a body.
- **Tests:** `BatchBuilderTest.elementBeyondAJsonLimitIsRejectedAlone` and `syntaxErrorAfterAnElementBeyondALimitHasItsOwnPosition`.
