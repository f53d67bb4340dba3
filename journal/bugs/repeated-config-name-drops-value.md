# A repeated name in a config file dropped its first value

- **Found by:** a model testing deployment and upgrades.
- **Symptom:** after a second `label=` line the site lost `region=eu`, and deleted its counts of the rankings over that
  region.
- **Cause:** `Properties.load` keeps the last value. picocli does the same for a name that `--label` repeats.
- **Fix:** both are refused, unless the values are equal.
- **Other attempts:** joining the lines of a list option was rejected: an upgrade would silently give a site labels or
  mirrors that it has not been running with.
- **Cost:** a node whose file overrides a line with a later one does not start until one is removed.
- **Tests:** `MainTest.refusesRepeatedNameInConfigFileUnlessItHasOneValue` and `refusesTwoValuesOfOneLabel`.
