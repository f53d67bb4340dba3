# A follower shipped the random bytes of logrotate's `shred`, and the archive again

Found by a model testing the clients: 0.3.0 counted about 1,602,000 events for 1,600,000 lines, and a development build 2,400,799.

**Cause.** `shred` overwrites `access.log.1` beside its archive. The follower copied the overwritten file's metadata into its cursor, so the resolver could keep the
cursor there and take the archive for a new generation. Otherwise it took the random bytes for one.

**Fix.** Metadata is copied only from a file that has the cursor's fingerprint. A plain file beside an archive of its name is not new unless a rotation is possible.

**Cost.** Two small reads when a rotated file that is open has changed.

**Test.** `SimilarLogsTest.ignoresAShreddedFileAndItsArchive`.
