# The simulator took a site's return from a relay for a restart by the catalog

**Found by** seed 369, after other fixes had shifted its schedule.

**Symptom.** "c3 restarts a session for a catalog change".

**Cause.** The check fails on any `Resume` while it changes the catalog. In this seed a site still reported through a relay, 16 s after the
faults, and its direct link returned in that phase. A new link always starts a session. The product was right.

**Wrong guess.** I first suspected the new rule that restarts a session when a report would pass the entry limit. The trace has no such report.

**Fix.** The phase allows one session for each relay that a site gives up during it. My first version allowed one for each relay at its start;
a model reviewing it showed that a relay which stays would then excuse any restart.

**Cost.** None.

**Test.** The planted bug "restart every session when the catalog changes" must still be caught.
