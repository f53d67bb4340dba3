# One site froze the current view of all others

**Found by** a model testing 0.5.0, with a restarted site and with a stalled disk, and in a run of 400 sites.

**Symptom.** No healthy site's watermark advanced for 9 to 27 s.

**Cause and fix.** A site that sent ticks counted as reporting, and the others held their cuts for it. [Silent sites](../silent-sites.md) has the design.

**Test.** `SilentSiteTest`. `CountQueryTest.countOfAHeldCutIsStale` had used this bug to hold a cut for seconds. It now delays the plan that releases the cut, and asserts the same.
