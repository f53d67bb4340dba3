# Windows filled the disk while a site reached no coordinator

- **Found by:** a model reading the documented limits.
- **Symptom:** a window of 10 s kept all its runs until the coordinator returned.
- **Cause:** only a cut moved a window's start, and only a leader asks for cuts.
- **Fix:** after 10 s without a leader, the site moves each start by the monotonic time since, less 10 s. It uses no wall clock, so it expires nothing
  that the leader's next cut needs.
- **Cost:** one synced record for each step of a window during an outage, as with a leader.
- **Still open:** no design can bound a ranking over all time, or the periods that await their final answer. Any key can rise into the top k later,
  and its exact count then needs its earlier events, so each distinct key takes space. Delete such a ranking, or use a window.
- **Tests:** `WindowExpiryTest`.
