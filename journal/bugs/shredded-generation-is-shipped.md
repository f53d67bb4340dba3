# A follower shipped the random bytes of logrotate's `shred`, and the archive again

Found by a model testing the clients: 0.3.0 counted about 1,602,000 events for 1,600,000 lines, and a development build 2,400,799.

**Cause.** `shred` overwrites `access.log.1` beside its archive. The follower copied the overwritten file's metadata into its cursor, so the resolver could keep the
cursor there and take the archive for a new generation. Otherwise it took the random bytes for one.

**Fix.** Metadata is copied only from a file that has the cursor's fingerprint. A plain file beside an archive of its name is not new unless a rotation is possible.

**The first fix was incomplete.** Another model doubled 5 of 486 rotations with real logrotate. `shred` can start between the listing of the directory
and the comparison of the files, and the check that the listing was still current ignored modification times. It now includes that of a file beside its archive.

**Cost.** Two small reads when a rotated file that is open has changed.

**Tests.** `SimilarLogsTest`: `ignoresAShreddedFileAndItsArchive`, `discardsAListingThatWasReadBeforeAFileWasShredded`.
