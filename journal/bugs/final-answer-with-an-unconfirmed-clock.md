# A final answer was `live` without the events of a site whose clock was ahead

**Found by** a model testing windows and periods.

**How it showed.** A site started with a clock 30 s ahead. Its 1,000 events from the last seconds of an hour counted in the next, and the
hour's final answer had no flag.

**Cause.** Wrong times were recorded only when the site's clock came to agree with the leader's, and this one never did.

**Fix.** A process whose clock has never agreed reports a closing period as mistimed. It first waits up to 15 s of its session for an
agreement, because a delayed schedule looks the same, and a final answer is permanent.

Two other fixes were considered and not built. Taking the leader's time gives the same unflagged error when the leader's clock is the wrong
one. Saving a correction without an agreement would flag sliding windows for their whole length after one delayed schedule.

**Cost.** Every final answer is `degraded` while a site runs whose clock has differed from the leader's by over 2 s since its start, also if its
events got right times. Such a site delays a due period by up to 15 s after each reconnection.

**Test.** `PeriodClockTest`.
