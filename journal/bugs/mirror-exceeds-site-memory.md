# A mirror that caught up passed its site's memory limit

- **Found by:** a model testing the site's storage.
- **Symptom:** the mirror took 1.2 GiB with a `--memory-limit` of 1 GiB at its site.
- **Cause:** a site paces its next table by the progress of the spill. A mirror applied the backlog at full speed, and held two whole tables.
- **Fix:** the mirror waits for the spill once the next table has the size that the site allows at most, which follows from the size of the frozen
  one.
- **Cost:** a mirror that spills more slowly than its site pauses its acknowledgements for the rest of that spill.
- **Tests:** `MirrorCapacityTest.mirrorFinishesItsSpillBeforeTheNextTablePassesTheSitesLimit`.
