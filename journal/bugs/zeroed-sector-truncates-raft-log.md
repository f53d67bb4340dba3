# Damage to a committed Raft entry was taken for a torn write

**Found by** a model that listed the known ways to break the promises, and shown on a real process by zeroing one sector.

**How it showed.** A group's only replica started, and served without confirmed rankings. If its snapshot was beyond the damage, it
could never append again.

**Cause.** An entry with a sector of zeros looks like an interrupted write, and nothing recorded how far the log had been committed.
Ratis also keeps an open segment that ends before the snapshot.

**Fix.** A leader writes its commit index to `CommitMark` before it applies a command, and a log that ends before the mark fails the
start. An open segment that ends before the snapshot is deleted. A follower's later entries can still be cut off: the restart gate treats
that as an old disk, and the leader sends them again.

**Rejected.** Marking the flush index needs a hook in each truncation. My first version marked on followers too, but Ratis's flush index
is too high during a truncation, so a crash then could have refused an intact log.

**Cost.** One small write for each commit at the leader, and one more sync in a group of one. Not measured.

**Tests.** `TornLogTailTest.zerosInACommittedEntryFailTheStartAndLeaveTheFile` and `followerRejoinsWithALogThatEndsBeforeItsSnapshot`.
