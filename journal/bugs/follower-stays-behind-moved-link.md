# A follower stayed in the old directory after its link was moved

Suspected by a model testing the clients and connectors, from the code.

**Cause.** The directory of `current/access.log` was resolved once, and names the state. A running follower never read the new target. A restart lost the rest of the old
one, and counted a copied log again.

**Fix.** `DirectoryLink` saves the last target. After a move the follower ships the old log to its end, and starts the new one from the old cursors, so that a copy continues.

**Cost.** Each poll resolves the directory. The new log waits for `--rotation-wait`, which the site sees as lag. A move while a shipper of 0.3.0 or earlier was the last to
run is not known.

**Test.** `DirectoryLinkTest`.
