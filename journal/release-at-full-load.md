# Release 0.5 at the full load

## Questions

One machine of 32 cores holds about 20 sites at 200,000 events/s, and format 5 has run on 400 real sites only at 15,000. So more machines must answer these:

1. Is every version exact at 400 sites x 200,000 events/s for 20 minutes, through an upgrade from 0.4.0 under load, the routine events, a power loss and a query?
2. How late is each event there, and how long does a query of five minutes take?
3. Do 400 sites x 100 rankings and 4,000 x 6 stay exact with real sites, loss and a leader's failure?

A rehearsal with 16 sites first gives the cores and the disk that a site needs.
