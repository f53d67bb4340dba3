# During a rebuild, an open period claimed that it would never be final

**Found by** a model checking the record of a cluster under faults.

**Symptom.** While a site of the roster was missing, `history?period=` gave `"final": false` with no `awaited_sites`, which tells a client
to stop polling and keep a partial answer.

**Cause.** The awaited sites came from the prefix answer, which does not exist until the roster is complete.

**Fix.** They come from the registry of sites. A site whose labels the rebuilt cluster does not know yet is awaited by every ranking.

**Cost.** None.

**Test.** `PeriodCloserTest.openPeriodAwaitsEverySiteWhileARebuildIsIncomplete`.
