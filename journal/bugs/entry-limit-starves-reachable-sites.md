# The strict entry limit let merged and lost sites block every ranking

**Found by** a model testing the fix that keeps the tracked entries within `--max-tracked-entries`. Release 0.3.0 did not have it.

**Symptom.** A site that had filled the limit was retired and merged. Its successor got no entries, and the ranking stayed at `state_limit`
even with k = 5. The same happened to every ranking when the limit was lowered below what a lost site held.

**Cause.** The fix counts each unreachable site's certificate in full, because that site cannot shrink it. A merged site's is never used or
replaced, and lost sites alone can exceed a lowered limit. Every share was then 0.

**Fix.** A merged site's certificate loses its entries, and gets its total as the border, so that it stays true. While the total is above
the limit, which only a lower limit or an upgrade can cause, the reachable sites keep half of the limit.

**Not chosen.** A minimum share at all times would pass the limit again whenever lost sites hold most of it. Dropping a lost site's entries
would block its ranking for good if the site is retired.

**Cost.** After the limit is lowered, the entries can stay at those of the lost sites plus half of the limit. Lost sites that hold nearly
all of an unchanged limit still leave little for a new ranking.

**Tests.** `NewContentScenarioTest.mergedSiteKeepsNoEntries` and `EntryLimitTest.lostSitesThatHoldMoreThanALoweredLimitLeaveRoomForTheOthers`.
