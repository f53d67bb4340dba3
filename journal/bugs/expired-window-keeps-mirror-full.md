# A full mirror stays full after its keys have expired (open)

- **Found by:** a model testing the storage fixes.
- **Symptom:** a burst of new keys in a 20 s window fills a site's only mirror. The site still answers 503 after 75 s, with `total=0`. No event is lost.
  The code before [the fix for deletions](full-mirror-frees-nothing.md) is stuck too.
- **Cause:** only a spill drops keys from the log, and `DurableSiteStore.runMaintenance` starts none while a group is unapplied. `LogReceiver.saveFrames`
  confirms that group after a deletion or a new incarnation, but not after a window's start moves.
- **Fix:** none was tried, for lack of time. Confirming one group at every window start looks too simple: each would spend the reserve on another batch.
- **Test:** the known-bug case `expired-window-keeps-mirror-full`.
