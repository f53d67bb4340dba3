# The CSV of a ranking's first period claimed the whole period

**Found by** a model testing the commands.

**Symptom.** A ranking that was created within an hour exported that hour with `period_start` at the hour's start, the scope `all` and the
status `final`. It counted 5 of the hour's 1,005 events.

**Cause.** The rows of a period printed its start, while those of every other answer took the later of that and the ranking's creation. The
dashboard's export had the same mistake.

**Fix.** Both print the later time.

**Cost.** None.

**Test.** `DashboardNavigationIT.showsWhetherTheAnswerOfACalendarPeriodIsFinal`, which exports in both ways.
