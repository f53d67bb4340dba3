# A site that restarts while a mirror is down refuses events

- **Found by:** a model reading the documented limits.
- **Symptom:** 503 until the mirror returns or an operator runs `edgetopk mirrors skip`.
- **Cause:** one mirror confirms a batch, so the absent one can hold acknowledged events that the other lacks. The site cannot tell its intact disk
  from a snapshot of it that was restored since. In the second case only the absent mirror has those events, and starting would lose them. The
  coordinator does not help: it knows only what was reported.
- **Still open:** both histories look the same to the site and the remaining mirror, so any rule that starts in one starts in the other. Writing to
  one of two mirrors requires reading both. The alternative is to wait for every mirror of a set that the coordinator commits, and to shrink that set
  when one fails. A mirror's failure during a WAN outage would then stop a running site, which is worse than delaying a start. No change was made.
- **Tests:** `checks/known-bugs/storage/restart-while-mirror-is-down-refuses-events`, which is expected to fail.
