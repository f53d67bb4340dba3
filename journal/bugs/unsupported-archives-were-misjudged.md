# xz archives were skipped with unshipped lines

**Found by** a model testing the shipper with logrotate.

| History | Result | Cause | Fix |
|---|---|---|---|
| Two rotations in an outage that starts soon after another | A generation was lost without a message | A deleted file that was still open explained another archive in every resolution | It explains none once its own archive has a cursor |
| A rotation after a stop without a live file (`nocreate`) | The same | Only a live or unfinished cursor made archives new | Without a live cursor, archives after the last cursor are new |

**Tried and undone.** With `copytruncate` and xz without `delaycompress`, the follower exits at an ordinary rotation. Letting a truncation within 5 s of
a poll explain one archive avoided that, but lost the lines since that poll, as 0.3.0 did. A stop that names the archive loses none, so it stays.
That exit is the known-bug case `xz-copytruncate-stops-follower`. Reading the archive needs a decoder for each format, which was not added.

**Test.** `VanishedFileTest`.

Another such model found that an archive was skipped if `ship` had read only a CSV header, which the next generation repeats. A fingerprint that is not distinctive no longer shows that nothing was rotated. A first version took any under 1 KiB, and stopped quiet logs
(`stopsAtAnUnsupportedArchiveAlthoughTheLiveFileStartsAlike`).
