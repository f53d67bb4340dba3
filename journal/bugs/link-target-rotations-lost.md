# The rotations of a link's target were lost

**Found by** a model testing the clients, with a Kubernetes node's layout.

**How it showed.** The followed path was a link into another directory. Of three rotations during an outage, the middle generations were never sent.

**Cause.** Rotated files were searched only beside the link, and by its name.

**Fix.** The listing includes the rotations of the link's target. A state of 0.3.0 has no cursors for them, so one that is older than the saved position is excluded.

**The same kind.** Random logrotate histories, run against this fix, lost 1,500 lines in `access.log.1-2027010917.backup`. logrotate gives that name to a file that is in its way after
a change of the rule. It is a rotated name too, with the same test of its age (`VanishedFileTest.readsAGenerationThatLogrotateRenamedToABackup`).

**Cost.** One more directory listing in each resolution.

**Test.** `VanishedFileTest.readsTheRotationsOfALinkTarget`, `RotationModelTest.countsEachRowOnceBehindALinkAndWithoutHeaders`.
