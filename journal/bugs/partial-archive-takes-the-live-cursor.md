# A partial archive took the live cursor after an inode was reused

- **Found by:** `RotationModelTest`, whose seed 22 failed once in CI. Beside processes that create and delete files, it failed in 23 of 300 runs.
- **Symptom:** a generation counted twice, or the follower stopped.
- **Cause:** the new live file got the inode that the follower had saved, which looks like `copytruncate`. `CursorMatcher.isShorterCopy` then gave the
  cursor to the archive that Logback was writing, although the whole generation was under the temporary name. The finished archive looked new.
- **Fix:** no shorter copy takes the live cursor while a temporary file has its fingerprint. The seed then passed 200 of 200 runs under the same load.
- **Rejected:** detecting the reuse by birth time, which some file systems lack.
- **Wrong guess:** JUnit's `[23]` is the 23rd seed, so I first repeated the wrong one.
- **Cost:** one read of each temporary file when a shorter copy is found.
- **Test:** `RepeatedContentTest.prefersTheTemporaryNameToItsPartialArchiveWhenTheLiveInodeIsUnchanged`.

A model testing the shipper found the same behind a link to the file: with logrotate's `renamecopy`, 1.0 million lines counted as 1.4 to 1.7 million. The temporary file beside the link's target was
not listed. It now is (`VanishedFileTest.growingCopyOfALinkTargetsTemporaryFileCountsOnce`).
