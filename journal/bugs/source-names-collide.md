# Sources whose names differ only in invalid UTF-8 shared their offsets

- **Found by:** a model testing the site's storage.
- **Symptom:** of 4 acknowledged records from `müller.log` and `möller.log` in Latin-1, 2 counted, and the others were
  `repeated`.
- **Cause:** decoding replaced each invalid byte with U+FFFD.
- **Fix:** a record whose source is not valid UTF-8 is rejected with that cause, as one with such a key is.
- **Other attempts:** storing the name's bytes was rejected: JSON's unpaired surrogates have no bytes, and the offsets of
  existing sources would be forgotten.
- **Cost:** such records were counted if no other name collided with theirs, and are rejected.
- **Tests:** `BatchBuilderTest.rejectsSourceNamesThatAreNotUtf8`.
