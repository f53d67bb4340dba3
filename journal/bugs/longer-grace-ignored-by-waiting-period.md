# A longer grace did not reach a waiting period

**Found by** a model testing the operator's tools.

**How it showed.** The grace was raised while a period waited for a site. The command succeeded, and the period became final early, without events that were saved within the new grace.

**Cause.** A site closes a period at its first late event, and drops that event and all later ones. A longer grace cannot bring them back.

**Fix.** The change is refused from 5 s before the grace ends until the period is final. A site that was cut off can still learn of it too late:
it then marks the periods that it has closed, and is `stale` in their final answers.

**Rejected.** Reopening the period would leave a gap below the site's watermark.

**Cost.** The grace cannot be raised while a period waits for a lost site.

**Tests.** `AdminApiTest.refusesALongerGraceWhileAPeriodIsDue`, and the site's `ClosingPeriodTest.longerGraceMarksAPeriodOnlyIfItHasOmittedAnEvent`.
