# With `format`, OTLP ignored a log record's time

- **Found by:** a model testing real logs and payloads.
- **Symptom:** records from two hours before led a ranking over 5 minutes, if their lines had no time.
- **Cause:** the record's time was used only without a `format`.
- **Fix:** an event without a time of its own gets that of its record, with any format and with a `time_field` that it lacks.
- **Also:** with a `format`, rankings could not use the record's attributes. `RecordReader` takes a field that the line lacks from
  them (`OtlpBatchTest.attributeSuppliesAFieldThatTheLineLacks`).
- **Cost:** none measured.
- **Tests:** `OtlpBatchTest.lineWithoutATimeHasThatOfItsLogRecord`; `timeOfALineTakesPrecedence` guards the order.
