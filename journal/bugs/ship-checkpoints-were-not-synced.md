# After a power loss, `ship` sent a reset site lines that the cluster had kept

**Found by.** A model testing 0.5.0.

**How it showed.** Eleven acknowledged batches counted twice. Separately, `ship` exited if it could not list the parent of its state directory.

**Cause.** Checkpoints were never synced, and a last line with NULs after it was dropped. Each replacement of the table synced the parent directory.

**Fix.** Each checkpoint is synced. The parent is synced only when `ship` creates the directory.

**Cost.** A third sync for each batch; see [the measurement](../shipper-attribution.md#cost).

**Test.** `FileTableTest` covers the NULs. The sync and the permission need a file system that loses power and a user other than root, and were checked only with the scripts that found them.
