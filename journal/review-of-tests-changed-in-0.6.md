# Tests that 0.6 changed

A model that wrote none of the changes read each test, scenario, simulator checker and check script that changed since 0.5.0 (741e124b), and the later edits of the tests that are new in 0.6.
It judged most by reading, and ran those that it repaired. Changes of signatures and format numbers are left out.

## Less strict

| Test | Change | Verdict |
|---|---|---|
| `RankingInvariants.mayBeDropped` | After a restore, a kept log without the labels and without counts may leave a ranking | The check of the counts skipped replaced disks, and every kept log has one, so the log could leave with its counts. **Repaired** for restores. After a rebuild it still can, as in 0.5.0 |
| `KafkaModelTest`, restores | Excuses the keys that a restore removed, if a reset follows | It also excused keys that were sent again, and resets that kept nothing after the backup. **Repaired** |
| `KafkaModelTest`, `KafkaShipperTest` | No reset follows an added partition, which is now held | No test had that sequence. **Repaired** by a directed test. The model still omits it |
| `KafkaCheckpointsTest` | Foreign metadata goes to `parseLegacy` | `parse` lost that input. **Repaired** |
| `ManyPanesTest` | 12 spills for 12 batches, instead of 8 | A spill that leaves the tables full passed. **Repaired**: 12 small batches follow, and may spill once |
| `KnownBackfillLimitTest`, seed 2294 | Replaced by `EntryLimitTest.knownBug*` | It had no control. **Repaired**, which showed that the bug is wider than its name: six keys block at limits of 6 to 11 entries, and are ranked from 12 |
| `KnownSeedFailuresTest`, seed 6004 | Replaced by `LateScheduleTest.knownBug*` | It shows the clock's error of 1,560 ms without a correction. No test shows the unflagged answer any more |
| `operator/second-reset-lowers-lost-before` | Fixed, and replaced by a case in `EarlierEventsTest` | That fails without the fix. It reads the catalog, and no answer of a real process |

With the stricter `RankingInvariants`, seeds 1 to 300 passed, and 151 of 152 with repeated recoveries forced. Seed 88 failed another check, as a site stayed awaited after a
restore. The fix for it is 99b16546: each reset raises `lost_before`.

## As strict

| Test | Change | Verdict |
|---|---|---|
| Seeds 4394, 6639, 7618 | Expected failures became seeds that must pass | Stricter. A change of the protocol moves the seeds, so `BackfillTest` scripts the spills too |
| `CountQueryTest.countOfAHeldCutIsStale` | Also delays the plans after the one that holds the cut | Same assertions. The reachable ranking now leaves out a silent site, which ends the hold |
| `QueryPhases.cancelQueries` | Cancels each query when it first appears | Still one command for each query, and the same timeout |
| `QueryChecker` | Checks mistimed events | Stricter. Any gap at the event's site satisfies it |
| `SimulatedSite` | Uses the production `SenderMonitor` | Same lag. The count of lagging senders, which was 0, excuses nothing by itself |
| `AnswerChecker.captureLog` | Keeps the rankings of the backup | Same checks |
| `LinkPair` | Has a rate and a queue | Both are unlimited by default |
| `RollbackTest` | A site that restarts during a restore has generation 2 | Exact values, and a documented cost. The checks allow any watermark in a new generation, but this test compares the total |
| Four scenario files | Other generations. A revoked site stays listed, and keeps `lost_before` | Exact values. The counts are unchanged |
| `OldCoordinatorStateTest` | Asserts the wait after an import, and then passes 10 s | Follows that wait |
| The importer's `Statements` | Ignores `isMemoryFull` in the comparison | It asserts that the new field is false |
| `UpgradeMistakesIT`, `build-previous-release` | Start from 0.5.0 | Same cases. Only the archives in `ReleasedDirectoryIT` still test an upgrade of processes from 0.4.0 |
| `DeduplicationTest.countedOffsetsMatchABitSet` | Moved to `CountedOffsetsTest` | Stricter, with overlaps across pages and pages on disk. Its pages have 16 ranges, and it repeats the logic of `OffsetFilter` |
| `KafkaCheckpointsTest` | 160 checkpoints instead of 100 | The same 40 beyond the limit, which rose from 60 to 120 |
| `EditedCopyTest`, `LineContextTest`, `OpenFileTest` | Three known bugs became exact assertions | Stricter. The case that remains open in `OpenFileTest` has a test |
| `FollowedPatternTest`, `LogrotateModel` | Moved two methods, and added `extension` | No check changed. The new random draw changes each seed's history |
| `TopCommandIT` | The site's `first` is 2 | Same assertions. `RankingCsvTest` has the other start |
| `WindowExpiryTest`, `SenderMonitorTest`, `GroupStartTest` | A checked time, a store, and `/readyz` | As strict. The emptied sender file moved to `SiteServerTest` |
| `SiteHeapTest`, `CertificateHistoryTest` | Larger heaps | They follow the lower shares |
| `ClusterClockTest` | Dates the new ranking 10 s earlier, at the end of the outage | Stricter |
| `NeighborLogsTest` | One glob is `old/**` | The same file. Another row keeps `old/*` |
| `plant-bugs` | Two bugs follow their code | Both match it. They were not planted again |

## The new cases in `checks/known-bugs`

By reading, each case in `operator/` and `recovery/` exits with 1 for its symptom, and with 0 for the right behaviour.

| Case | Finding |
|---|---|
| `rebuild-loses-all-time-gap` | Its `race.txt` accepted a fix in silence, while a lost race failed the set-up. **Repaired**: it repeats the race, and has no `race.txt` |
| `rebuild-flags-complete-ranking` | Two new waits make the bug show. Its condition is unchanged |
| The four with a `slow.txt` | CI does not run them, so it notices no fix |
| Those whose symptom is a timeout | Another cause of that timeout passes too. The cases in `recovery/` have a control, which the runner does not run |

## The last changes

A second model read these, and ran nothing.

| Test | Change | Verdict |
|---|---|---|
| `SimulationTest`, `plant-bugs` | The expected failures are seeds 319 and 892 instead of 224 and 905, because new fields moved every run | As strict, but the restarted session of seed 905 has no test any more |
| `cluster-0.5.0.zip` | Has no `volatile-record-id` | As strict. It models a reboot, so no test inherits a volatile record of 0.5.0 |
| `KafkaModelTest` | Its consumer cannot commit after the group has moved on | As a real broker behaves. Only the first member that polls hands its partitions over gracefully |

Their author then traced both seeds. Seed 892 has seed 224's symptom: with locators of 4 bits, a round and a plan in each idle tick. In seed 319 the limit is 444 entries. The simulator's own
rule asks for 360 for its two rankings, and 540 once the query runs, but the phase tests that before it starts the query. So it is the known bug of a query that takes a share of a low limit.
With only the failing check disabled, both seeds pass to the end.
