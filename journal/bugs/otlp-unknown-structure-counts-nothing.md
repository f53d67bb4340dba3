# OTLP with other field names got 200 and counted nothing

- **Found by:** a model testing real logs and payloads.
- **Symptom:** a JSON body with `resource_logs` got `{}`, and no record counted.
- **Cause:** OTLP has receivers ignore unknown fields, and the converter did not tell such a request from an empty one.
- **Fix:** protobuf's own field names are read, as its JSON mapping allows. A request, resource or scope with an unknown
  field and without the field that holds its records gets 400, in both encodings.
- **Other attempts:** refusing every unknown field was rejected, because later versions of OTLP may add some.
- **Cost:** an empty scope with a field from a later version of OTLP fails its request.
- **Tests:** `OtlpLogsTest.readsProtobufFieldNamesAndAByteOrderMark`, `refusesAnUnknownFieldInThePlaceOfRecords` and
  `acceptsEmptyMessagesAndUnknownFieldsBesideRecords`.
