# Second review of the tests that changed for 0.4.0

A model that wrote none of the changes read every change to an existing test or check between 156a06f and 0ac5191, the adapted reproduction
scripts, and the guarantees against 5f2a227. A row that names no run was only read.

| Test | What changed | Verdict |
|---|---|---|
| `ClockHistory` | Accepts a stale flag after the restart of a process with unconfirmed times | **Weaker** (1). The allowance is the fix's cost, but it takes its end from the product, 4 s too late and without a bound |
| `Simulation.changeCatalog` | Matches each new session to its site's relay | Stricter than at 156a06f. **Weaker** than at 5f2a227 (2): a move from one relay to another also excuses a session |
| `restart-after-power-loss.txt` | 150 ms became 250 ms | **Weaker** (3). The confirmation costs time, but in a run 220 ms passed and 210 ms failed. The comment's sum is 180 ms |
| `regional-rankings.txt` | Two sites connect after the rebuild | **Weaker** (4). The partial answer needs both, but nothing shows that one site restores the definitions |
| `KnownWanLimitsTest`, leader failure | Searches 20 seeds, with every round trip at 300 ms | **Weaker** (5). One seed was the wrong test, but the slower links are not needed: in a run the original ones showed the bug |
| Script `batch-beyond-total-limit-is-dropped` | Subtracts `over_limit` | **Weaker** (6). It accepts acknowledged events that the ranking never counts, and a ranking that is blocked for good |
| Script `ranking-keeps-old-time-zone-rules` | Checks a period two hours later | **Weaker** (7). The period that is open at the update still has the old boundary |
| `docs/internals/guarantees.md` | Rewritten exceptions | **Weaker** in two sentences (8, 9). The other changes are stronger, cost availability, or repeat an earlier limit |
| `docs/guarantees.md` | A start needs the leader; undetected backups | As strict. The first costs availability, and the second was in the full guarantees |
| Scripts `longer-grace-*`, `rotated-file-in-other-format-*` | Accept a refusal | As strict: the grace must be unchanged, and every line must count after the stated remedy |
| Scripts `reachable-version-*`, `damaged-last-frame-*` | Three sites; the mark is rolled back only if it was not synced | As strict, with the same triggers |
| Script `write-limit-at-start` | The limit applies from the start | Another trigger. The original remains an expected failure |
| `plant-bugs` | Focus options replace five seeds; two patterns follow the code | As strict: the same bugs, and the control has the same options. In a run, the changed catalog bug was caught in seed 4 |
| `ExpectedLog`, `Liveness`, `MergeAttempt` | No excuse after a restart; 4 s for 7 s; a valid merge must be accepted | Stricter |
| The simulator's links, drivers and `MemoryDisk` | Model the fixes; optional modes | As strict |
| `DroppedConnectionTest`, `PeriodStartTest`, `NonMemberVoterTest`, `DashboardAccuracyIT` | The set-ups of expected failures require the right result | Stricter |
| `DashboardKeysIT`, `DashboardNavigationIT`, `CoordinatorServerTest` | New exact texts; a period is also served by its start | As strict |
| `PrometheusIT` | Waits for the shipper's line first | As strict, with the same assertions |
| The site's `MirroredSite` | A leader confirms every process by default | As strict: it also confirms a replaced process, so the mirrors must still fence it |
| `WindowTest`, `PeriodCloserTest` | One more flag; 30 days for one | As strict. The old values asserted the bugs |
| `AdoptionGapsTest` | The protocol decides whether a catalog is late | Stricter with `NewRankingTest`: 2 s for 15 s |
| `MergeTest` | The leader refuses a second receiver | As strict with `merge-registration.txt` and `MergeIT` |
| `EndpointsTest`, `FormatTest`, `DiskFailureTest` | Only POST is delayed; `reserve` is left out; the old path has a new test | As strict |
| `period_rules.py`, `ranking_rules.py`, `period_faults.py` | A merged site's events before the creation; generations of counts; an option | As strict. Later events are still required, and counts are skipped only during a reset |
| Other tests, and the golden files | Additions, signatures, and regenerated files of version 4 only | As strict |
| The 54 deleted cases of `checks/known-bugs` | | Each has a file in `journal/bugs` and a regression test. Some remainders have no test (10) |

## What was done

Items 1 to 5 and 8 were corrected as the reviewer proposed. The two original scripts (6, 7) are expected failures again, and so are equal clock errors (9).
Item 10 lists open bugs without a test: a mirror that fills beside a second one, a bulk frame on a silently dropped connection, the growth of a ranking
over all time, `merge_conflict`, 999 merges, a late `stale` after a slew, and a log that continues in two directories.
