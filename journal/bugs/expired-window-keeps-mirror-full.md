# A full mirror stayed full after its keys had expired

- **Found by:** a model testing the storage fixes.
- **Symptom:** a burst of new keys in a 20 s window filled a site's only mirror. The site still answered 503 after 75 s, with `total=0`. No event was lost.
- **Cause:** only a spill drops keys from the log, and a site logs none while a group is unapplied. The mirror confirmed that group
  [after a deletion](full-mirror-frees-nothing.md), but not after an expiry.
- **Fix:** a mirror that defers its acknowledgement applies the site's rule for dead keys to its own copy. Once a quarter of the keys are dead, it
  confirms the group. The site then counts its dead keys, and logs the spill before it takes the next batch. The messages are unchanged.
- **Option that lost:** confirming at every window start. Each would spend the reserve on another batch, whether or not a spill follows.
- **Cost:** after a group has waited for over a second while entries expired, the site's writer waits for one spill plan.
- **Tests:** `MirrorCapacityTest.expiryFreesAFullMirror`. On real processes, 38 of the mirror's 40 MiB were free again, and 49 later batches had no refusal.
