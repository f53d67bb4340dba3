# Wrong event times lost their flag when their process ended

- **Found by:** a model reading the guarantees, and a model testing the fix for unconfirmed clocks.
- **Symptoms:** a site ran with a clock 25 s ahead, and restarted later with a right one. A `live` window kept an event that had left it. In the same way a
  period that had been reported as mistimed became final and `live`, without 1,000 events.
- **Cause:** the next process accepted unconfirmed times that lay between the last confirmed time and the present.
- **Fix:** it treats all of them as wrong. A process acknowledges only after it has compared its clock with the leader's, so unconfirmed times arise only while the two disagree.
- **Rejected:** using the leader's time until the clocks agree. That leaves the same error unflagged when the leader's clock is the wrong one.
- **Cost:** after such a restart the site is stale in a window while its start lies between the last confirmed batch and the restart, also if the times were right.
- **Not fixed:** errors of up to 2 s, and equal errors of both clocks, cannot be observed: no node has a third clock, and a cluster whose clocks are all
  25 s ahead sends the same messages as a correct one 25 s later (`operator/equally-wrong-clocks-are-unflagged`). A merge of such a log has [its own entry](merge-hides-times-of-a-slow-clock.md).
- **Tests:** `WindowTest.uncheckedTimesOfAnEarlierProcessCountAsWrong`. The simulator requires the flag after a restart.
