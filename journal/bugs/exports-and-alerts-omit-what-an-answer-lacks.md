# Exports, histories and alerts each decided alone what an answer lacks

Found by a model testing 0.5.0.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A CSV had an empty `missing_sites` although a merged site's 500 events were missing. A key's history had no mark for that, or after a reset | `TopK.Site.lacksEvents` was false for every retired site and ignored `lost_before`. The CSV added the second test itself | That one predicate has gaps, losses and forks in any state | `RankingCsvTest.namesARetiredSiteOnlyIfTheAnswerLacksItsEvents` |
| A site's own answer stated 1,010 events since a time after which 10 were saved | `LocalRanking` passed neither `counted_from` nor its gap | It has both, and is `degraded` with a gap. It also has the gap of a late adoption and `lost_before`, which were found by reading | `LocalAnswerTest` |
| `KeySurge` and `NewEntrant` fired on constant traffic when a site returned | The rules knew only excluded sites, and a lost site that blocks nothing is only stale | They hold back after a change in the set of absent sites | "a site that is only stale…" in `alerts-test.yml` |
| An open period had no `awaited_sites`, which means never final, and then became final | The guard against an empty list applied only to a period with a proof | Any such answer is a 503 | `HistoryApiTest.openPeriodWithoutAnActiveSiteHasNoAnswerYet` |
| A final CSV stated 31 s for events of 30 minutes | Its start was raised to the creation, which bounds when events were saved, not their times | It is the window's start if no site leaves out earlier positions. `top` states both starts | `RankingCsvTest.periodStartsBeforeTheCreationUnlessEarlierEventsAreLeftOut` |

**Options that lost.** Holding the alerts back whenever a site is stale silences them for good in a cluster that always has a site down; a second test of the rules covers that. Always printing the window's
start brings back [the opposite bug](final-csv-claims-whole-period.md).

**Still open.** If a young ranking both leaves out earlier events and counts late ones from before its creation, no interval equals its total, and the CSV states the creation. To tell that case from the usual one,
a site must report the earliest time that it has counted.

**Cost.** Hours that 0.5.0 stored keep their counts of incomplete sites. The alerts gain a recording rule, and are silent for about 12 minutes after a site's loss or its return from a long outage.
