# A follower stayed in the old directory after its link was moved

Suspected by a model testing the clients and connectors, from the code.

**Cause.** The directory of `current/access.log` was resolved once, and names the state. A running follower never read the new target. A restart lost the rest of the old
one, and counted a copied log again.

**Fix.** `DirectoryLink` saves the last target. After a move the follower ships the old log to its end, and starts the new one from the old cursors, so that a copy continues.

A model testing the clients then showed the same cause for a directory that is moved and replaced by a link: the restart counted the live log again.

**Faults of the first fix**, found by a model testing it:

- It left the old log `--rotation-wait` after the move, while nginx still wrote to it: about 110 of 500 lines counted. The wait is idle time, and needs a new log.
- Two links that were swapped ended the process with `OverlappingFileLockException`. Each thread claims its real path, and stays there while the link's target is claimed.
- After a move from an empty log, `--from-end` applied again, because an empty list of cursors stood for a first run.

[Further faults](directory-link-targets-skipped.md) led to a list of targets.

**Cost.** Each poll resolves the directory. The new log waits for `--rotation-wait`, which the site sees as lag. A move while a shipper of 0.3.0 or earlier was the last to
run is not known.

**Test.** `DirectoryLinkTest`.
