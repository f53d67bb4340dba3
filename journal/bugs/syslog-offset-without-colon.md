# The offset `+0100` of a syslog header was ignored

**Found by** a model testing the content of logs. HAProxy's times behind such a header were read as UTC, an hour late, without a warning.

**Cause.** `LineUnwrapper` took the last six characters of the time stamp as its offset.

**Fix.** The offset starts at its sign, so `+01`, `+0100` and `+01:00` are read. It has no cost.

**Test.** `LogFormatTest.readsTheEventTime`.
