# A fast clock during the grace closed a period early

**Found by** a model testing the history.

**How it showed.** A site restarted during a grace of 40 s with a clock that was 45 s ahead, and saved one event of the period. Its clock was then corrected.
The final answer lacked 1,000 events that it saved within the grace, and was `live`.

**Cause.** The event seemed late, and closed the period's pane. The correction's range of wrong times was compared only with the period's start and end.

**Fix.** The site is also `stale` if that range includes the end of the grace and the pane is closed. The events stay omitted, as with any wrong clock.

**Rejected.** Reopening the pane would leave a gap below the site's watermark.

**Cost.** A merge does not transfer closed panes, so a receiver with such a range is `stale` even if no event was omitted.

**Test.** `ClosingPeriodTest.fastClockInTheGraceMarksAPeriodOnlyIfItHasOmittedAnEvent`, in the site.
