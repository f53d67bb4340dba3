# Health checks by address stopped a shipper with the packaged options

**Found by** a model testing the clients and connectors. 0.3.0 did not have it.

**Symptom.** With `--format combined --key host-path`, three health checks and two requests after a restart ended `ship` with "3 of the first 5 lines do not fit the format", at every start.

**Cause.** A line with two addresses no longer has a host, and `FormatCheck` took each line without a host for a wrong format.

**Fix.** The parser marks such a record, and `FormatCheck` does not count it. A line without a column for the host still counts. Skipping the check only for unchanged options would have left the stop on a new server,
which gets health checks before its first request.

**Cost.** A log whose hosts are mostly addresses no longer stops the run. Those lines are rejected, with the advice to use `--log-format`.

**Two faults of that fix,** found by a model testing it. A check of a public address from a private one took another branch of the parser, and still stopped the run; it is now marked too.
And any missing field was excused, so a wrong format with `--key-field client` passed over 1,000 of 1,010 lines; the key must now have the host. A run with that key thus stops
if most of its first lines have two addresses of which either can be the client's.

**Test.** `FormatCheckTest`.
