# A replica without site links never got the restored final answers

**Found by** a model testing the operator's procedures.

**Symptom.** After a rebuild, a follower that no site listed answered 404 for a period whose final answer its peers had read back from the sites.

**Cause.** A replica merges a peer's files once, when that peer becomes reachable. That precedes the peer's restore.

**Fix.** A replica's report has the number of answers that it has restored. When a peer's number changes, the others merge the periods' files again.

**Cost.** One more JSON field in the report, which release 0.3 ignores.

**Still open,** found by the same model: only a ranking's own sites keep its copies, so one whose sites are all retired or merged has none, and a rebuild loses its final answers. A site stores and offers only the rankings that it
counts, so a fix changes both ends of the copy, and was not attempted. A backup of `DATA_DIR/history` avoids it.

**Tests.** `HistoryCopyTest.answerThatAPeerRestoresFromASiteIsCopiedAfterTheFirstMerge`. `operator/rebuild-loses-final-answers-of-retired-sites` is expected to fail.
