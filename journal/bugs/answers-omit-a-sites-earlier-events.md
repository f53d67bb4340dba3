# Five answers judged a site's earlier events by its present state

Found by a model testing 0.5.0. Each answer was `live`, or exact, without a flag.

| Symptom | Cause | Fix | Test in `EarlierEventsTest` |
|---|---|---|---|
| After a site moved from `region=eu` to `us`, a query and a backfill of `eu` had 10 of 1,010 events | They selected sites by their present labels | `FormerLabels` keeps when a site gave each set up. Such a site is listed, and so is in `excluded_sites` or has `gap_first` | `regionalBackfillAndQuery*` |
| A site that was retired while cut off saved 1,000 more events, and was merged. A query of that time did not name it | Its end was dated once, at the retirement | A merge that shows unreported events after that date ends the site again | `mergeShowsThat*` |
| `lost_before` disappeared while the reset site's own window still covered the loss | It was compared with the latest start of any site | An active site's own start counts. A retired one's does not, because it stops moving | `lossIsShown*` |
| A second reset under a slow clock removed the flag of the first | It overwrote `lost_before` | That only rises | `secondReset*` |
| `count --group-by` gave a merged site's 1,000 events to its receiver's region | The receiver's whole count was grouped by its labels | The site has `merged_into`, and both groups have a range | `countNames*`, and `CountGroupsTest` |

**Options that lost.** Counting the records of former labels needs the site and the leader to agree on a query's sites by something other than the hello's labels. Splitting a receiver's count needs a count for each
merged log, which a certificate does not have.

**Missed at first.** A model testing the fix found that the gap vanished once the site regained the labels and reported. It now stays while the site has no backfill of its own.

**Still open.** A site that is listed for its former labels stays listed as retired after its gap has left the window, because a ranking never removes a listed site. A rebuild forgets former labels, because the catalog does not hold them. A query of the labels that a site has gained also counts the records that it saved before.

**Cost.** Up to 16 sets of labels for each site in the snapshot. After a merge across groups, their counts are wide ranges until the window has passed the merge, and over all time for good.
