# A restored majority loses commits (partly open)

**Found by** a model that listed the known ways to break the promises.

**How it shows.** A group's only replica is restored from a backup while its site is down. It serves the backup's watermark, below one that it served before, and lacks
later commands. The same holds for a majority that is restored together, and for `force-recovery` on an old disk.

**Why no fix exists.** Compare two runs. In one, the replica crashes at the moment of the backup, and restarts on its own disk. In the other, it runs on, and is
restored. After the start, its disk is the same in both, and so is everything that it hears: only the site knows the difference, and it is down. It must act alike in both.
A restart of all coordinators must answer while a site is down, so it answers in the second run too. The lost commands have no other copy.

**Fixed: sites that are running.** Their watermarks also went back, from the start until their first reports. After a start of the whole group, a ranking now gets 503 until
none of its sites is stale, for at most 10 s (`SiteReportGate`). `SiteReportGateTest` shows it.

**Cost.** A restart of every replica gives no answer for 10 s in each ranking with a site that is down or stale. It gave `degraded` ones. With all sites up, only the `degraded` answers before the first `live` one are gone.

**Fixed: two routes without the gate,** found by a model reading the code, and shown on real processes. `/metrics/rankings` and `/v1/rankings` gave the backup's count of 10 after 30. Both now wait for each
ranking that they show, at the same cost. `/v1/sites` has no counts and stays open, and the 503 names the missing sites. `/metrics` and `/v1/status` show a replica's own state, which also goes back in any restart, and must
answer without a leader. `SiteReportGateTest.countsOfAllRankingsAreServedOnlyAfterTheTimeout` and `missingSitesAreVisibleWhileARankingIsWithheld` show it.

**Still open.** A site that is away for those 10 s, or that registered after the backup; `force-recovery` beside a replica that kept running; the lost commands.

**Rejected.**

- Recognizing a copied directory by its inode or change time. A volume's snapshot keeps both, ext4 reuses an inode after `rm` and `cp`, and a `chown` at each mount changes the time, so that a plain restart would need an operator.
- A new version era at `force-recovery`. The era also numbers the catalog, so the first change of a ranking would outrank the sites' newer catalog, and delete the rankings that only they have.
- A new era once a site reveals the rollback. Versions are at least the leader's clock in milliseconds, so they go back only if that clock is also behind by more than the outage. A site reveals only a rollback
  across a change of the catalog, and the versions before its hello would be served already.

**What avoids it.** A rebuild, in place of a restore, waits for every site.

**Test.** `operator/restored-coordinator-lowers-watermark` in `checks/known-bugs`.
