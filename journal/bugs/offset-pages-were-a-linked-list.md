# A late offset walked and held every newer page of its source

- **Found by:** a model testing 0.5.0.
- **Symptom:** after 36 million records with gaps, a retry of the first hundred ended the site with `OutOfMemoryError`. One batch of 4,000 offsets that were spread over the gaps stopped the writer for minutes.
- **Cause:** the pages were a linked list. A batch kept each page that it passed, and applying it walked the list again for each page that it changed.
- **Fix:** the list has index levels above it, as a skip list. A batch looks up its offsets in ascending order, with a few pages in memory. An old page is not loaded to be changed: its new ranges are an increment,
  which reads and merges of the runs combine with it. The pages of earlier releases are indexed by the first lookup that passes them.
- **Also found:** a range that crossed the end of a page was known only in its first page, so an overlapping record could count. It is now added to each.
- **Rejected:** an index in memory, which a restart would lose; pages of a fixed span of offsets, which take one page for each record if offsets are sparse; an index alone, with which a spread batch still held 32 kB for each page.
- **Cost:** a batch still reads each page that it touches twice. The first late offset in data of an earlier release walks the list once. Release 0.5.0 cannot read increments.
- **Tests:** `CountedOffsetsTest`, which replaces `DeduplicationTest.countedOffsetsMatchABitSet` and also lets ranges span pages.
