# A purge left the queries in each site's log

**Found by** a model that searched every node's files for retained values after a purge.

**Symptom.** The value of `--match client=...` stayed on the disks of every site and mirror until their next snapshot, which a quiet site may never write.
The first search missed it, because a ranking's `ttl` ended meanwhile and erased the same files.

**Cause.** A query is an entry of the catalog, and a site logs each catalog. Only a deleted ranking made a snapshot due.

**Fix.** A catalog that ends the retention does too, in the same code, so also on a mirror and after a crash.

**Test.** `RetainedRecordsTest.purgeErasesTheValuesThatQueriesHaveMatched`.
