# A reset during a rebuild deleted the counts of every open period

**Found by** a model testing the operator's tools, and separately by one testing the protocol.

**Symptom.** After `init --cluster-id --sites`, one site of the roster came back empty and was reset, as the manual says. The open hour
never became final, and events that intact sites had acknowledged within its grace were in no answer of that hour.

**Cause.** A site's record starts with wire version 1, and only a session changes that. `PeriodCloser` took the reset site for one of
release 0.2, which keeps no closing counts, and moved the closing entry past the open periods. Every site then dropped their panes.

**Fix.** A site without a registered log has no release. The closer ignores it, and the period waits for its report like any other.

**Not chosen.** Starting a record at the latest wire version is shorter, but a rebuilt cluster uses version 1 to recognize a site's first
session, from which it takes the version era.

**Cost.** None.

**Test.** `PeriodCloserTest.siteThatIsResetInARebuildDoesNotSkipTheOpenPeriod`.
