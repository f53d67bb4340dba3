# Two followers with one state directory miscounted

**Found by.** A model testing 0.5.0.

**How it showed.** With two sites, `copytruncate` counted lines twice, and a paused or stopped follower skipped the files that the other had finished. A follower that moved to
another site with `--from-end` sent a rotated file from its start.

**Cause.** Each process applied its own observation of a truncation. A file without progress at one site took the other's. Whether a site is new was decided for each
path, and `--from-end` applied only to the live file.

**Fix.** A truncation applies only to the file generation on which it was seen. A follower asks its site about the files that another has started. A site is new for a
whole argument, and `--from-end` applies to each of its files.

**Cost.** None measured.

**Test.** `SharedStateTest`, `SeveralLogsModelTest`.
