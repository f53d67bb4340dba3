# One invalid string failed a whole OTLP request

- **Found by:** models testing the clients and real payloads.
- **Symptom:** half of a surrogate pair in an unused attribute gave 400 "Input length = 1", on which exporters drop the
  batch. Invalid UTF-8, and a map of over 64 levels or a bare NaN, did the same.
- **Cause:** the converter threw before it knew whether a field was used.
- **Fix:** invalid text becomes the byte 0xFF, as in `/v1/events`, so only a record whose key has it is rejected. A deeper
  map is left out, like an array. JSON of over 1,000 levels still gets 400.
- **Cost:** the body is decoded before it is parsed, and one in UTF-16 is refused.
- **Tests:** `OtlpBatchTest.invalidTextRejectsOnlyARecordWhoseKeyHasIt` and
  `OtlpLogsTest.leavesOutAMapThatIsNestedTooDeeply`.
