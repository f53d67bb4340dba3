# A mirror that fills beside a second one stays full (open)

- **Found by:** a model testing the site's storage.
- **Symptom:** the other mirror goes on confirming, so this one uses up its disk. After the ranking's deletion it stays `disconnected`: "the copy needs
  2551905 bytes, and the receiver's disk has 114688 free". Nothing is lost, and ingest continues.
- **Cause:** the deletion lies behind frames that do not fit, and a full copy is staged beside the old files.
- **Attempt:** the site marked a copy's start if the other mirror had all of this one's log and was not copying. The mirror then discarded its log if that made
  the copy fit. `MirrorModelTest` failed at once, because a mirror's log must never shrink. Without that check, 3,000 seeds lost no event. It was still undone: a
  mirror would delete confirmed events on the word of one process, and have none of them until the copy ends.
- **Other options:** refusing batches for one full mirror of two turns it into an outage. Applying the deletion ahead of the log leaves a mirror whose
  counts match no position, from which a site could then be rebuilt.
- **Way out:** add space, or empty its directory while the other mirror is `in_sync`.
- **Test:** the known-bug case of this name.
