# A period got no final answer (partly open)

**Found by** a model that listed the known ways to break the promises.

## A site was away for a day (fixed)

The leader gave a period up one day after its grace, and the sites deleted its counts, although the lost site still had its own. It now waits as long
as the history would keep the answer. The cost is disk: while one site is down, all others keep every period since, for 30 days by default, and those
periods show only their last view. Retiring the site ends that. `PeriodCloserTest.waitsForALostSiteUntilTheRetentionEndsAndThenStoresTheAnswerWithoutIt` shows it.

## Every coordinator disk is lost (fixed, but for the seconds of a copy)

**How it showed.** A period that closed after the history's backup lost its final answer. The replicas had its only copies, because the sites delete a closed period's counts.

**Fix.** The leader copies each period's stored answer to three sites, and a replica reads back what it lacks (`SiteBackup`). The bytes are the history's own, so the answer
returns with its version and content.

**Rejected.** Keeping the closed periods' counts at the sites, and proving again: up to 720 periods of every key at every site, and the new answer would differ from the served
one after any reset or retirement. Putting the answers in the catalog: it is sent whole at each change.

**Open.** An answer is lost if every coordinator disk is lost before a site has its copy, which takes about a second for each eighth of a second that the answer needs on the link.
Keeping the counts until then would close that gap, but a rebuild in it would prove the period a second time, and could serve another final answer than readers had. Serving
`final` only after the copy would close both. It needs a replicated mark of the copy, and a rebuild that reads the copies before it proves anything; that was not attempted.
`operator/rebuild-loses-uncopied-final-answer` in `checks/known-bugs` shows it.

**A bug of the fix,** found by a model testing it: an expired answer returned from a site after a restart, because the retention is unknown for the first seconds of a term. Nothing is restored then.

**Cost.** Three copies of each answer on the sites' disks, for the retention and one more period, with keys of other sites of that ranking. For each period, three messages on each of
a site's links, and the copy at an eighth of three sites' links. The WAN benchmark runs the protocol alone, and does not count them.

**Tests.** `ClosedPeriodIT.finalAnswerSurvivesTheLossOfEveryCoordinatorDiskAndItsCopiesEndWithTheRanking`, `SiteBackupTest` and `BackupFilesTest`.

## The proof reaches a limit (open)

An exact answer can need every key. Waiting for a higher `--max-tracked-entries` would hold back every later period, since periods close in order.
