# A query lacked records that were dated ahead, without a gap

**Found by** simulator seed 843.

**Symptom.** A site whose clock was ahead saved records and lost them in a crash. Once the clock was right, a query of the times that those
records had been given lacked them, and was `live`.

**Cause.** A gap is reported if its records can be in the interval. That bound came from the log's batch times, which exist to judge the clock,
and so go back when it is corrected. They also omit the time to which a window raises a batch after a clock has gone back.

**Fix.** The state keeps the highest time of any batch, which never decreases. It follows from the log's records of batch times, so only a snapshot
needs a field: at its end, and only if the batch times do not imply it. The bound needs no tolerance any more, so a gap ends within 1 s, not 5 s.

**Cost.** After a clock was ahead, every later gap, such as that of the expired records, makes queries `degraded` until the true time has caught up.
The counts stay exact. A range of the wrong batch times would end that sooner, but a record's own time can be anywhere before its batch's.

**Tests.** `RetainedRecordsTest.lostRecordThat*`. The simulator's `QueryChecker` no longer excuses any undercount.
