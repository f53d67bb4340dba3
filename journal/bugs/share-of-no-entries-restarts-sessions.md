# A limit without room for each ranking restarted a session for ever

**Found by** the simulator, after another change had shifted its random draws: one site, three rankings and a limit of two entries.

**How it showed.** The session restarted about 30 times a second, and every ranking stayed stale, with no reason given.

**Cause.** A share of 0 was raised to 1, which gives a ranking's only site one entry. The shares then exceeded the limit, so the coordinator dropped
the report and asked for a new session, which sent it again. Lost sites that hold the whole limit would have the same effect.

**Fix.** From feature level 4 on, a share can be 0. The ranking then says `state_limit`.

**Cost.** None.

**Test.** `EntryLimitTest.limitBelowOneEntryForEachRankingEndsNoSession`.
