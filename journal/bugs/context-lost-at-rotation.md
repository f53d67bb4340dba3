# A rotation lost a table's header, and made the tail of a split line a key

**Found by** models testing the clients and the content of logs.

**How it showed.** After `copytruncate`, a writer does not repeat its CSV header. The next row became the header, and the later rows were rejected and lost. If a container's log
was rotated between the parts of a line, the tail counted as a key.

**Cause.** Each file started without context.

**Fix.** A file that has no header, or that a container runtime wrote, takes the context at the end of the generation before it (`PrecedingFiles`). That comes from its cursor, or from reading
its unshipped rest, so it also works for a backlog, a first run and a run without `--follow`. Copying the saved header alone would misread the files after an unread generation with another header.
Reading the change showed that a copy of such a file crashed the comparison of contents, which parsed its first row as a header. It compares plain lines there.

**Cost** (not timed). The unshipped rest of the previous generation is read twice; without `--follow`, all of it. The split line is rejected and reported, not joined.

**Test.** `LineContextTest`, `RotationModelTest.countsEachRowOnceBehindALinkAndWithoutHeaders`.
