# A dated link that appeared while the shipper was down lost all days but the last

**Found by** a model testing the shipper.

**Symptom.** `ship --follow` first started before cronolog had made its link. The link appeared and moved while `ship` was down or the site unavailable. Only its last target was shipped.

**Cause.** A state without cursors had no time, so [all earlier dates](dated-link-targets-were-skipped.md) were taken for files from before the first start.

**Fix.** Such a state is written once, so the modification time of its file is that of the start. A dated file that was modified later is new. The state's format is unchanged.

**Cost.** Older dated files that are copied in with new times, between the first start and the link's creation, are shipped, as rotated files without a link are. If the state's file gets a later time, the days before that are still left out, with a warning.

**Test.** `LateFileTest.shipsTheDatedFilesThatWereWrittenSinceTheFirstStart` and `datedFileOfALateLinkCountsOnceIfItWasShippedWithoutFollowing`.
