# OTLP in protobuf spelled the number 404 as `404.0`

- **Found by:** a model testing real logs and payloads.
- **Symptom:** with the Collector's `json_parser`, `status=404` counted nothing, and `status!=200` everything.
- **Cause:** protobuf's doubles went through `Double.toString`, and JSON's stayed as written.
- **Fix:** `OtlpNumbers` gives both the shortest decimal, without an exponent from 1e-6 up to 1e21. It uses Jackson's
  formatter, whose digits do not depend on the JDK. JSON's integers lose a fraction of zeros and an exponent.
- **Cost:** keys from such doubles change: `404.0` becomes `404`.
- **Tests:** `OtlpLogsTest.doubleHasOneSpellingInBothEncodings` and `integerMayHaveAnExponent`.
