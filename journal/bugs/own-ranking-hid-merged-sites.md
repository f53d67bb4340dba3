# A site's own ranking counted merged sites without naming them

**Found by** a model, with the promise check's scenario `queries`. After a merge, the receiver's own answer had nearly twice the total of
the events that it named.

**Cause.** A merge adds the retired site's counts to the receiver's, so the cut has both. The answer listed only the receiver's positions.

**Fix.** It lists each merged log as a retired site with `merged_into`, as a coordinator's answer does. Leaving those events out would need a
second set of counts.

**Test.** `MergeIT.retiredSiteCountsOnceAndNoLongerBlocksANearTie`, and `check_site_rankings` in the promise check.
