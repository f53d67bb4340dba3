# `ship` guessed about an idle deleted file, an edited rotation and a header

**Found by.** Models testing 0.5.0, as known issues of that release.

**How it showed.** A deleted file lost the lines that followed 30 s without writes. An edited oldest rotation counted again after an unseen rotation. A CSV file without a header
was read with the header from before a held file.

**Cause.** Silence was taken for the end, any vanished oldest file for retention, and a held file for none.

**Fix.** A vanished file stays open until a later file of its path has a line. An unseen file is held unless its name is newer than a file that the vanished one
preceded. A file without a header waits if the held file would change it.

**Cost.** A deleted log keeps its disk space until its successor is written. The first bug remains for a pattern's path without a next file, as a deleted pod's log must be closed.

**Test.** `OpenFileTest`, `EditedCopyTest`, `LineContextTest`.
