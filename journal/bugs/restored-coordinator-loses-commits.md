# A restored majority loses commits (open)

**Found by** a model that listed the known ways to break the promises.

**How it shows.** A group's only replica is restored from a backup while its site is down. It serves the backup's watermark, below one that it served before, and lacks
later commands. The same holds for a majority that is restored together, and for `force-recovery` on an old disk.

**Why no fix exists.** Compare two runs. In one, the replica crashes at the moment of the backup, and restarts on its own disk. In the other, it runs on, and is
restored. After the start, its disk is the same in both, and so is everything that it hears: only the site knows the difference, and it is down. It must act alike in both.
A restart of all coordinators must answer while a site is down, so it answers in the second run too. The lost commands have no other copy.

**Not attempted.** Withholding answers for some seconds after a start of the whole group would keep the watermarks of the sites that report in that time. It would
lengthen every such restart, and leave the case above as it is.

**What avoids it.** A rebuild, in place of a restore, waits for every site.

**Test.** `operator/restored-coordinator-lowers-watermark` in `checks/known-bugs`.
