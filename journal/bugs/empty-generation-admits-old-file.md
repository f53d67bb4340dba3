# An empty generation made a restored old file new

**Found by** a model testing the clients and connectors. 0.3.0 did not have it.

**Symptom.** The directory had the archive of an empty log. An archive from before the first run was copied back with its name and time, and was shipped at the next rotation.

**Cause.** A file counts as old only if it cannot be a generation that was listed and not yet read. The cursor of an empty generation stays unread, so any file could be that generation.

**Fix.** A cursor without content whose file is present with unchanged metadata is left out of that test.

**Cost.** None. In the one rotation that deletes or compresses the empty file, the test is as before.

**Test.** `LateFileTest.emptyGenerationDoesNotMakeARestoredOldFileNew`.
