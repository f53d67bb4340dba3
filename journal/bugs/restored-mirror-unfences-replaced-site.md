# A restored mirror let a replaced site acknowledge again

**Found by** a model analysing the mirrors' fence, and later shown on real processes.

**How it showed.** A site is replaced while its old process runs. Its only mirror is then restored from a backup, and the old process
acknowledges events that the new one lacks. `mirrors skip` on the old process did the same.

**Cause.** The epoch that fences the old process was only on the mirror's disk, and a backup with every confirmed frame equals a restart.

**Fix.** The leader [commits each process](start-is-not-committed.md) before it acknowledges. So a running site now asks the leader
before it uses a restarted mirror, unless the other mirror has run throughout. The request is made after the mirror's handshake, and
holds for that mirror process only. `mirrors skip` waives the mirrors' part of the check, and not this one.

**Options rejected.** Closing only the ingest gate would still confirm the group that is already written. Letting the leader's confirmation
replace the check for an intact log would spare the operator a skip, but a rebuilt coordinator knows no successor.

**What remains.** A starting site that skips a mirror cannot fence the process that still writes to it. Only acknowledgement by every mirror of a
committed set would, and then one mirror's failure during a WAN outage would stop ingest, which a second mirror exists to prevent.

**Still open**, found by a model testing this fix: the mirror is restored while the leader still refuses the successor. The old process is then confirmed,
acknowledges, and fails, and the successor is counted without those events, which stay on the mirror. The successor would have to repeat its
round of the mirrors within its first session. The test is `storage/replaced-site-acknowledges-before-successor-is-confirmed`.

**Cost.** A site whose only mirror restarts answers 503 until it reaches a leader.

**Test.** `MirrorFencingTest.replacedSiteCannotAcknowledgeWithoutTheLeaderEvenAfterASkip`.
