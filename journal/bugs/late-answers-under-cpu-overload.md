# Late answers and 503 under CPU overload

**Found by** the promise check on a shared machine, as four symptoms. Each was run again on 4 cores, beside another cluster and the simulator, at load averages of up to 149.

| Symptom | Run | Result |
|---|---|---|
| No live answer for tens of seconds | `power`, seed 2 | Reproduced: after a power loss of all nodes, the replicas were not ready within 45 s. They had rejoined, and held elections |
| 503 from a healthy cluster | `power`, seed 1 | Reproduced. In the one case that was traced, the replicas' probes of each other timed out, and they elected a leader twice within a second |
| `default` stays stale after a power loss of all, while other rankings are live | `power`, seeds 1 and 2; `mirrored-power`, seed 1 | Not reproduced in that form. With seed 2, `default` stayed within 1.57 s and named rankings were late. In the case that was traced, one site's first report took 6 s, and a window was as late as `default` |
| A ranking is blocked again 4.3 s after a burst on 64 kbit/s | `slow-links`, seed 2031, `--duration 180` | Not reproduced in one run: 4 faults, and at most 1.53 s in 1,535 healthy reads |

**Cause.** In the traced cases, processes missed their timeouts while the cores were overloaded. No error of logic was found.

The simulator [reproduces the last symptom](ranking-blocked-again-after-burst.md) without overload. It did not reproduce the third: in 60 scripted
power losses of two sites and one coordinator, with six rankings, each ranking was live within 0.9 s.

**Not fixed.** No timeout keeps 2 s without CPU time. A longer `--election-timeout` should give fewer needless elections, and makes every failover slower.

**Test.** `operator/cpu-overload-stops-live-answers`, an expected failure: a failover took 6.0 s with 12 busy processes on the followers' core, and 2.5 s without them.
