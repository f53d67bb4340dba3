# The stale flag could be late when a site's clock gained

- **Found by:** a model reading the guarantees.
- **Symptom:** a site whose monotonic clock had gained 35 ms was shown as fresh over 2 s after its cut.
- **Cause:** the leader corrects drift only from 40 ms on, and took the site's seal times as they came.
- **Fix:** it subtracts the gain that it measures in the age of the reports.
- **Rejected:** a fixed margin, which would take 40 ms from every answer's 2 s.
- **Fixed later, in 0.5.0:** a gain before the round trip was measured showed only once it exceeded that round trip, so a fast slew delayed the flag by half of one: 70 ms with a round trip of 300 ms. `StaleFlagTest` covers it.
- **Test:** `SiteClockTest.siteWhoseClockHasGainedIsStaleInTime`.

## The last millisecond

**Found by.** The simulator: an answer had a fresh site with `lag_ms` 2000, and lacked an event that was 2,000.x ms old. It needs an entry that is
stamped in exactly that millisecond, as another site's stale flag can be.

**Cause.** A stamp is rounded down to milliseconds, and a site was stale only above 2,000.

**Fix.** It is stale from 2,000 on.

**Test.** `StaleFlagTest.siteIsStaleOnceItsLagReachesTwoSeconds`.
