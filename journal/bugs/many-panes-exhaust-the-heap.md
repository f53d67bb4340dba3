# Windows with many panes exhausted a site's heap

- **Found by:** a model testing 0.5.0.
- **Symptom:** 255 rankings with 3,600 panes each ended a site with a heap of 512 MB after 7 batches, and again after its restart.
- **Cause:** each pane had 200 bytes of collections and 300 in its buffer, which no limit counted. A spill could not have helped: it retains the hot keys, and those are in every pane.
- **Fix:** panes are in sorted lists, and buffers are flushed at their share of the heap. A ranking whose retained counts do not fit spills them all. The cache of cold counts joins a key's later panes.
  [The budget](../heap-budget.md) has the other structures and the wrong guesses.
- **Cost:** such rankings read their hot keys from runs. A batch whose panes alone would take a quarter of the heap gets 413, which takes unsorted times and thousands of panes in many rankings.
- **Test:** `ManyPanesTest`, whose site with a heap of 96 MB runs out of memory on 0.5.0.
