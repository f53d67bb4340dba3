# Unshipped lines vanished with their file

**Found by** a model listing the known ways to break the promises.

**How it showed.** A batch that was read and not acknowledged was lost if `ship` was killed and its file deleted. A generation that was compressed with xz before it was read was skipped.

**Cause.** The state had only the batch's cursors, because [syncing each body](../shipper-state.md#raw-lines-and-no-saved-body) writes the log twice. Archives in other formats were unrelated files.

**Fix.** A follower overwrites one file with each batch, without a sync, and sends it again after a restart. It survives a kill at once, and a power loss once the kernel has written it back.
A checksum detects a torn copy, and the empty batch then settles the sequence as before. The state's format is unchanged.

A new archive in another format stops the follower with its name, unless an open or fully read generation explains it. Modification times alone would stop a quiet log whose compressor does not
keep them, so each explained archive gets a cursor.

**Cost** (not timed). One more copy and checksum of each batch, and up to 4 MiB of state for each followed log. A follower that was down during a rotation with such a compressor can stop although nothing was unshipped.

**Not fixable.** Lines that are deleted or truncated before `ship` has read them exist nowhere. A hard link to each live file would keep deleted ones, but needs the same file system and the right to link,
keeps space that rotation is meant to free, and does not survive a truncation.

**Test.** `VanishedFileTest`. The open part: `checks/known-bugs/clients/deleted-file-loses-lines`.
