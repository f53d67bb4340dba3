# The retained fields of one batch exhausted the heap

- **Found by:** a model testing 0.5.0.
- **Symptom:** a valid batch of 31 MiB with six overlapping fields ended a site with a heap of 256 MB.
- **Cause:** `FieldBuffer` doubled one array up to four times the body, outside the memory of its request.
- **Fix:** it grows in pooled chunks, which count as the request's memory. A batch whose fields exceed a sixth of the heap is counted, but not retained. The queue has at most that share too.
- **Cost:** such a batch is a flagged gap in the records. Large requests with retained fields get 429 sooner.
- **Test:** `FieldBufferTest`.
