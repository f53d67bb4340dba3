# A replica restored to a group of one elected itself

**Found by.** A model testing upgrades and replica membership.

**How it showed.** A cluster grew from one replica to three, and the first returned from a backup that predates the growth. It led
its own group beside the real one, and readers got older versions and 404 for a confirmed ranking.

**Cause.** The restart gate relies on voters to enforce a candidate's fence, and Ratis asks no voter if the stored membership has
no other peer. A membership of one also proved a fence without any peer's report.

**Fix.** Elections are paused from before Ratis starts until the replica has a fence and a log that reaches it. A replica that is
alone in its log needs the reports of all its `--peers`. If they name nobody else, it listens for 10T/3, and waits for a complete
`--peers` once a leader has sent it an append.

**Attempts and limits.** Requiring the configured peers in larger groups too would stop a restart whose `--peers` still name a
replaced replica, and is not needed: there a member has witnessed the change. A machine restored with its old `--peers` that no
leader reaches in time cannot be told from a restart of a group of one.

**Cost.** A group of one starts 10T/3 later, 1 s by default. It waits if its `--peers` name replicas that do not run.

**Test.** The three tests of `RestartGateTest` whose names contain `FromAGroupOfOne`.
