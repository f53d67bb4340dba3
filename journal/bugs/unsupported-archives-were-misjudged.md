# xz archives were skipped with unshipped lines, or stopped a current follower

**Found by** a model testing the shipper with logrotate.

| History | Result | Cause | Fix |
|---|---|---|---|
| Two rotations in an outage that starts soon after another | A generation was lost without a message | A deleted file that was still open explained another archive in every resolution | It explains none once its own archive has a cursor |
| A rotation after a stop without a live file (`nocreate`) | The same | Only a live or unfinished cursor made archives new | Without a live cursor, archives after the last cursor are new |
| `copytruncate` with xz while the follower is current | It exited at an ordinary rotation | The lines of one poll interval were fatal too | A truncation within 5 s of a poll that reached the end explains one archive |

**Open.** In the last history, the lines since that poll are only in the archive, and are lost, as in 0.3.0. The follower logs that, unless it had read nothing of the generation. Stopping was tried:
it kept those lines, but shipped no log of the process until an operator acted. Reading them needs a decoder for each format, which was not added.

**Test.** `VanishedFileTest`. The open part: `checks/known-bugs/clients/xz-copy-loses-last-lines`.
