# Two misleading messages at a coordinator's start

**Found by** a model testing the operator's tools. Release 0.3.0 has both.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A `--data-dir` with a comma failed with "Storage directory not found" | Ratis keeps its directories in a comma-separated list | The start refuses that path, names the comma, and creates nothing | `DataDirectoryTest.pathWithACommaIsRefused` |
| With port 0 the log said "HTTP on 127.0.0.1:0" | It printed the configured addresses | It prints the bound ports | None; checked on a real process |

**Cost.** None.
