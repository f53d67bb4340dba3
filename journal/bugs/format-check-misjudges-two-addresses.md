# The format check misjudges lines with two addresses (open)

**Found by** a model testing the second fix for health checks, which causes both symptoms. Each is the price of a worse or commoner case that it fixed.

| Case in `checks/known-bugs/clients` | Symptom | 0.3.0 |
|---|---|---|
| `health-checks-stop-client-key` | With `--key-field client`, a start stops if most lines are health checks | Continues |
| `forwarded-for-passes-format-check` | With `--key host-path`, a log of forwarded-for and proxy addresses passes the check, and 1,000 of 1,010 lines are rejected | The same |

**Cause.** A health check and a line of another format can have the same bytes, and the check decides by the line alone.

**Not tried.** Excusing such lines only if the saved state has counted lines with the same options. Both cases are expected to fail.
