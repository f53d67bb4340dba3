# A query just after a boundary got the minute or the period before

**Found by** a model checking the record of a cluster under faults, and by one testing the HTTP interface.

**Symptom.** For up to a tick after midnight, `period=last` gave the day before yesterday, marked final. For up to a tick in each minute,
`at=MINUTE` gave the previous minute's answer, and another one later. While no site reported, both lasted indefinitely.

**Cause.** The history's time is that of the latest log entry, and a minute's sample is made by the first entry after it. A read needs no
entry, so it ran ahead of the log. It also did not wait for the sample's write.

**Fix.** A query about a time that the log has not passed commits a barrier first, and waits for the pending writes. It gets 503 if its
minute has still not begun, or if the time is unknown and no later sample exists. Reading the code showed two more gaps:

- A state became readable before its samples were queued, so waiting for the writes could miss one. The samples now come first.
- After a minute without entries, the view from before that gap was never stored, so `at` gave the sample before it. It is now stored at
  the gap's first boundary.

**Wrong turn.** I first refused any time more than a minute ahead with 400. One of the reproductions then failed in its set-up, because
it asks for the year 2100 to get the latest answer. Users' scripts will do the same, so that stays allowed.

**Cost.** One replicated commit for a query about the present, shared by concurrent queries. `period=last` gets 503 for the 5 s after an
election, and after one with no site reachable until a site returns.

**Tests.** `HistoryApiTest`, and `HistorySamplerTest.storesAtEachMinuteTheAnswerThatWasCurrentThen`.
