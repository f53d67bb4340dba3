# A bulk report that waited at the leader could end its session

- **Found by:** a model reviewing the key names.
- **Symptom:** `key number ... must be in ...`, and a new session. No count was wrong.
- **Cause:** the leader decodes a bulk report only when it enters a batch. The tables of the other lanes advanced meanwhile, and dropped keys that it referred to.
- **Fix:** those keys are looked up on arrival.
- **Rejected:** letting a bulk frame refer only to its own table, which would send every key of a bulk plan again.
- **Not fixed:** the same can happen to a frame that is in transit while another table gains over 2,048 names.
- **Test:** `KeyNamesTest.deferredFrameKeepsTheKeysThatOtherTablesDropMeanwhile`.
