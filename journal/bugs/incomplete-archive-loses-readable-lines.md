# An incomplete archive lost up to 4 MiB of its readable lines

**Found by** a model testing the shipper with a killed logrotate: `gzip -d` read 19,972 lines, and `ship` counted 10,861.

**Cause.** The gzip decoder throws at the corruption even if the same call has decoded bytes, and a call reads up to a whole batch.

**Fix.** The decoder's byte count shows what that call has decoded. Those bytes are returned, and the next call fails. Smaller reads would only have narrowed the loss.

**Cost.** None.

**Test.** `VanishedFileTest.shipsTheReadableLinesOfAnIncompleteArchive`.

**A bug of the fix,** found by a model testing it: the comparison of fingerprints still dropped those bytes, so an archive with under 1 KiB of them passed for a new generation. It keeps them too
(`incompleteArchiveWithLessThanAFingerprintOfShippedLinesIsNotNew`).
