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

## The later changes

Another model that wrote none of them read the changes from 0ac5191 to d8a19d1, and ran nothing.

| Test | What changed | Verdict |
|---|---|---|
| The coordinator's `DroppedConnectionTest` | The old set-up, which had no transfer, now requires a renewal. A new test with a stalled snapshot requires that the connection is kept | The old test asserted the bug, so replacing it is right. The replacement is **weaker** (1): the old one allowed no renewal, and now any 8 s without one within 60 s pass, with or without a transfer. Add each nonempty `findChannels` result to a set, and after the wait assert that the set has at most 2 elements and that `leaderNode.isSendingSnapshotTo(follower)` is true |
| `docs/internals/guarantees.md`, P4 | Two more cases in which the 2 s can be missed: dropped large packets, and a blocked site port | **Weaker** (2). The fixes shorten the outages to 9.7 s (45 s on a repeat) and 11.1 s, but the earlier text allowed 3 s for a failed leader, and 6 s and four round trips for a site that reaches only followers. Both new cluster tests allow 60 s. Keep the rows, add both cases to the README's known issues and to the late answers in `docs/guarantees.md`, and add an expected failure for each that requires the earlier bound |
| `docs/shipping.md`, `VanishedFileTest`, `TestFollower` | 5e7b5c0 let `ship` lose the lines that `copytruncate` moves into an xz archive, and d8a19d1 undid that | As strict. The test requires the stop with and without a restart, and the added case of lost lines is gone |
| `ArchitectureTest` | The package `files` is the last module | **Weaker** (3) in form: `transport` and `protocol` may now use a package that does I/O and that the architecture puts above them. Only Maven prevents it. Move `"files"` between `"records"` and `"transport"` |
| `docs/internals/mirrors.md`, a nearly full disk | Expiry frees nothing, and only deleting the ranking that filled the disk does | As strict for the guarantees, which allow a 503 and never promised this. It withdraws a false sentence that no release had, and `storage/expired-window-keeps-mirror-full` requires the recovery as an expected failure |
| `docs/internals/guarantees.md`, P1 | One more condition on the exception for a replaced process | Stricter. `docs/guarantees.md` is unchanged |
| `AdminApiTest` | The server's start and the PUT are shared methods; new tests of closed connections and concurrent changes | Stricter. The existing requests, timeout and assertions are the same |
| `CurrentViewIT` | Kills `s2`, and requires that it is listed as active and unreachable | Stricter. The earlier assertions remain |
| `TestCluster` | The recount also finds a process by the site id `log-LOG_ID` | As strict: that site is recounted from its own events, and a site without a process still fails the test |
| The protocol's `TestSite`, `ScenarioInterpreter` | `skip-merges` leaves merged logs out of the named rankings | As strict: the list is empty in every existing scenario |
| `merge-registration.txt` | Three refusals advise the reset before the retirement | As strict, with the same steps and answers. `lost-receiver-is-replaced.txt` has the advised order, and the other order's lost period is an expected failure |
| `TestGroup`, `TestCoordinators`, `SiteFixture` | Stalled snapshots, dropped entries and a closed site port; a method's visibility | As strict: each fault is off by default |
| `ClockHistory`, `Simulation.changeCatalog`, `restart-after-power-loss.txt`, `regional-rankings.txt`, `KnownWanLimitsTest` | A bounded allowance; no relay may remain; 220 ms for 250 ms; one site restores a definition; the original round trips | Stricter. These are the previous review's corrections |
| The simulator's `DroppedConnectionTest` | A constant list replaces a constant function | As strict, with the same traffic, seeds and times |
| `GoldenFormatTest`, and the golden files | A merge has its receiver's labels, a command its omitted settings, and a site's record one more flag | As strict. Only files of the unreleased version 4 changed. One log has only new hashes, and the other follows its stricter scenario |
| The history's three proxy scripts in `checks/known-bugs` | Share one proxy and one final check | As strict, with the same faults, times and conditions |
| Script `concurrent-ranking-changes-lose-an-update` | Deleted with the fix | As strict with `AdminApiTest.omittedSettingsKeepTheValuesOfAConcurrentChange`, which forces the race. During a rolling upgrade the race remains, without a test or a known issue |
| `docs/log-formats.md`, and rotated names in `docs/shipping.md` | Narrower rules for a later header, a client's port, and the rotations beside a link's target | As strict for the tests: no existing case changed. Each rule fixes a wrong count or field, and `journal/bugs` states its cost |
| Other tests and scripts | Additions only, with ten new expected failures | Stricter |

Items 1 and 3 were corrected as proposed. Item 2, the race during an upgrade and the stop at xz are known issues; only the last has an expected failure.
