# A full mirror never freed its disk

- **Found by:** a model testing the site's storage.
- **Symptom:** once an only mirror's disk was full, deleting a ranking freed nothing there, and the site answered 503 for good.
- **Cause:** a deletion is a log record, and it lay behind a batch that the mirror could not write. A mirror had no reserve either.
- **Fix:** a mirror has a reserve, and defers its acknowledgement of a batch while that is in use, a spill waits for space, or four of its largest
  writes would not fit. That stops the site's batches, but not its other records. After a deletion the mirror confirms one group, and the site logs
  the spill that drops the keys before it takes the next. The messages are unchanged.
- **Other attempts:** the first version hung on a snapshot whose estimate was 0 bytes, for which the reserve released nothing. The space that a
  snapshot waits for has a margin of 32 KiB, at sites too.
- **Cost:** a site with one mirror refuses batches a little before that mirror is full.
- **Still open:** a mirror can still use up its reserve: [beside a second mirror](mirror-beside-another-stays-full.md) that goes on confirming, or on a batch larger than its free space and
  reserve. It then needs space, or an empty directory.
- **Tests:** `MirrorCapacityTest.deletionFreesAFullMirror` and `batchIsConfirmedWhenSpaceReturns`.
