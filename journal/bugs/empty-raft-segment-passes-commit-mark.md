# An empty or deleted Raft segment passed the commit mark

- **Found by:** a model testing the coordinators' fixes.
- **Symptom:** a group's only replica started with `log_inprogress_N` truncated to 0 bytes or deleted, and served without a confirmed ranking.
- **Cause:** [the first fix](zeroed-sector-truncates-raft-log.md) compared the mark with each open segment, and so not at all if there was none.
  Ratis's `matchLogSegment`, which I took for a test of the name, deletes an empty file.
- **Fix:** the mark is also compared with the highest index of any segment or snapshot.
- **Cost:** one more listing of the Raft directory at a start.
- **Test:** `TornLogTailTest.emptyOrDeletedSegmentWithCommittedEntriesFailsTheStart`.
