# One file of a pattern stopped `ship` for all

**Found by.** A model testing 0.5.0.

**How it showed.** A container's startup lines, a temporary archive, or a new file after a new ranking ended the process, and each restart. `error.log` stayed open after its
deletion, and was then reported as missing. `**`, `[^i]` and `*.gz` silently matched other files than in a shell. A name with `*` became a pattern during its rotation, and `--dry-run` refused patterns.

**Cause.** Each path had its own checks of the options, and whether an argument is a pattern was decided at each listing.

**Fix.** One counted line confirms the options for the pattern's other paths. Compressed content at a path is a rotated file, and binary content is reported. The offset
up to which all lines were rejected is stored with the options. An argument is classified once, and a pattern matches as in a shell or is refused.

**What failed.** Moving the stream past an all-rejected file closed `error.log`, but lost a dated file whose `log_format` had changed. A model testing the fix found that.

**Cost.** A pattern with `**` or a final `.gz` no longer starts, and a wildcard no longer takes new hidden files. A file in which a few lines fit wrong options has the others rejected for good.

**Test.** `PatternFilesTest`.
