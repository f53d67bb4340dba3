# The run at full scale

`docs/performance.md` has the setup and the figures. This is what they leave out.

## Attempts

| Attempt | Outcome |
|---|---|
| 400 sites x 4,000 events/s on one overloaded machine, before site capacities grew gradually | All 62 versions right, but no fresh answer for 55 s: blocked at the state limit, coordinators at 1.0 to 1.6 GB. |
| Full scale, `8094eff` | The machines were shut down by mistake after about 3 minutes, and the records lost. Seen until then: 80 million events/s, blocked for the first 9.2 s, then live with 136,521 entries. |
| Full scale again, same commit and seed | The reported run. |
| 4,000 sites x 2,000 events/s, 55 s | Ingest kept up after the first 10 s. I released the machines without noticing that the reader's file had not been copied, so no answer was checked. |

Not run: 1,000 stream readers, and a leader kill aimed at a resolution round (the kills were at fixed times).

## Open problems

- **Cold start.** From empty to 80 million events/s in one step, the first fresh answer took 6.5 s and 9.2 s.
- **One stall in the climb.** At second 651, 97 sites were stale for 1.4 s, and 20 million events were late. The ones
  named in the log were on the longer links. A burst of new keys filling the links is the likely cause; it is not proved.
- **4,000 sites.** The leader was above its target of 2 cores and near its heap limit of 2 GB, in the first minute from
  empty. WAN cost was 1,054 to 1,271 IP bytes in the last 25 s, so the cluster had not settled.

## Against the simulator

`benchmarks/wan regional-300ms drifting-80-300ms flash-crowd-300ms --seed 701 --seconds 240` on the same protocol, with
the same tick of 1 s, in IP bytes per site per second:

| Traffic | Simulator | Measured | Difference |
|---|---|---|---|
| Regional | 144 | 180 | +25% |
| Drifting | 168 | 202 | +20% |
| Flash crowd | 410 | 408 | 0% |

The first two miss the goal of 15%. They are not like for like: the simulator's counts are an hour old and the run's
were 1 to 10 minutes old, and the two use different traffic generators. Young counts cost more, but I did not measure
how much of the difference they explain.
