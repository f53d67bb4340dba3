# Review of the tests that changed after 0.2.0

A reviewer that wrote none of the code or tests read the diff of every existing test since 15f7ca6, and asked whether each is as strict as before.

| Test | Verdict |
|---|---|
| `RollingUpgradeIT` | **Weaker, restored.** The shipper's site was idle in every mixed state, and a refusal's 409 was not checked. The windows now have their own class. Stored answers are compared with their sites |
| Promise rule `resend` (abbe821) | **Weaker, narrowed.** It ignored `untimed` at all sites of one scenario. The field may now only be absent, and only at a site whose labels changed |
| `PlantedBugTest.wrongCountIsCaught` | **Dead, repaired.** Sites had moved to `getCounts`, so the planted bug never ran, and the test failed |
| `several-rankings.txt` | **Weaker, accepted.** A new ranking has 1.5 s to be live, not 0.5 s. Its first report now waits for a tick, because no session restarts |
| `CrashModelTest` | Same checks. Only a third of its seeds now draws from all three projections; the others share more files |
| `OverloadTest`, `BulkQueueTest` | As strict. The first asserts the measured rate in place of the announced limit |
| `checkOffsetSums`, `TrueCertificates` | New or stricter. Offsets may have an eighth of headroom, as designed; every bound is still compared with the true count |
| The simulator's `Liveness`, `AnswerChecker` and `SimulationContext` | **Weaker, restored** ([how](simulating-combined-features.md#removing-the-exemptions)). No refused report, low limit or `resolving` answer is exempt now. The clock checks' allowances are bounded by each site's measured delay |
| The simulator's 2 s after a silently dropped connection | **Weaker, accepted.** The main answer has 9 s once a bulk frame is lost there, which is a documented limit. Stale flags and the current view keep their 2 s |
| `leader-rate`, `PartitionIT`, the simulator's dropped link, `AppendGuardTest` | Restored: a constant 8 MB/s, dead TCP with and without a new UDP address, and a test of RATIS-2902 |
| `checks/model`, the other promise rules, `LinkTest` (c680638) | As strict or stricter |
| `RankingViewTest`, `DashboardViewIT`, `ShipAndTopIT`, `TopCommandIT` | As strict for the changed output. The cases that left `DashboardViewIT` and `RankingTrendTest` are in other classes |
| `ProtocolScenarioTest` | Lost one assertion with the feature that it tested, the separate batches of large rankings |

These later changes were read in the same way. The CI run of 64d0bfa caught 53 of 53 planted bugs.

| Change | Verdict |
|---|---|
| The simulator's checks (403df29) | Stricter, except for clocks: **weaker, accepted.** Three allowances for a late schedule are new, and the guarantees now state the limits. Each needs a clock that has been wrong, but uses the site's longest delay of the run, not the session's |
| Idle messages at the entry limit (c92680b) | **Weaker than 403df29, accepted.** An observation is repeated only while the raised borders fall, and the last one is always checked. Nothing limits the messages or the time until then |
| `first_seed` in `plant-bugs` (b0a77aa) | As strict: a seed must still fail with the bug and pass without it. But one bug is caught in seed 4,727, so this does not show that CI's 1,600 seeds would catch it |
| `view-freshness` (a0f5b9c) | As strict for what is promised. The age is capped at the time since the PUT began, and a missing site still fails |
| The scenario `clocks` (a0f5b9c) | As strict for what is promised. Only the setup waits, and a stored answer is still required and compared |
| `FileDiskTest` (e01a373) | The same exact counts. **Weaker in time, accepted:** 120 s replace the library's default of 10 s, which was no promise. A hang still fails |
| `WanBenchmarkTest` (7828bd6) | New, and replaces nothing. It requires that the ranking was blocked, so it cannot pass without the case. It was not run without the fix |
| The simulator's exemption of a merge (86942e4) | Stricter. The hidden clock error is never negative, so the new condition implies the old one. The allowance for stale flags is unchanged |
| The end of a relay (ea6f1f9) | **Weaker in time, accepted:** 42.5 s replace an implicit 10 s, which was no promise. It applies to more runs, and the limits on freshness and idle messages stay. It would miss a late end if it began after its deadline; in seeds 3,600 to 3,899, all 48 checks began before it |
| A merge that is read from the prefix (54671a3) | As strict for what is promised. The prefix is checked against the true counts too, and the main answer must still become live and fresh. A blocked one now has its own 30 s after the merge's 30 s, where it had to show the merge within the first |
| `republish_old_content` (7367e6a) | As strict. No rule changed, and the same three must report the planted error. An old answer that flags every site as stale is no violation of `stale-flag` |
| The late batch of `WindowIT` (7b566c1), only read | As strict, and an unsaved batch is now certain. **A second race remains**, which also explains the failure's `tooOld=0`: the test reads the count once, but `Reporter` sends event counts at most every 5 s. If the restarted site's status precedes the batch, the rankings can be live before the next status. The assertion should poll. Neither cause is a product fault; which one occurred is unknown |
| The user timeout in `LinkTest` (7e9d9d8), only read | As strict: the assertions are the same. The cause is plausible, since `tcp_rmem` allowed 32 MiB and the test sends 12 MiB. A product fault is unlikely, because the timeout stays set for at least 60 s after a write, but is not excluded: the failure was not reproduced |
| `power_faults.py` (7367e6a), only read | No rule changed, and the cause was lost coverage, not a product failure. Two ranges of sync counts only grew. **Fewer samples, accepted:** the segment change has two power losses, not four, and at most three completed syncs, not four, but a start's syncs no longer consume that count. Consecutive losses during a start remain in `interrupt_recovery`. As before, a fault that holds no sync still passes |

## A test for each fault of 0.2.0

"Reverted" means that the test failed when the fix's essential line was undone, and "0.2.0" that it failed against that release's jar or file.
The other rows were only read.

| Fault | Test | Failure seen |
|---|---|---|
| Site clocks | `EventClockTest`, `WindowTest.windowIsMistimed…`, scenario `clocks` | |
| Leader clocks | `TrustedClockTest`, `HistorySamplerTest`, `PeriodCloserTest` | Reverted: 11 cases |
| `merge` drops a ranking or a window | `MergeTest` | |
| An hour's last answer; `COUNTED` falls | `ClosedPeriodIT`, `CatalogScenarioTest` | |
| Silent misreads | `SampleFilesTest`, `ShipSamplesIT`, `SplitLineTest`, `ProjectionTest` | |
| OTLP and Vector | `IngestEncodingTest`, `ProjectionTest.unknownOutcome…`, `ShipperExamplesTest` | |
| Dormant keys of a merged or reset site | `NewContentScenarioTest.mergedSite…`, `DormantOffsetsScenarioTest` | |
| Weights | `WindowTest.windowRecovers…`, `ProjectionTest.weightIsAny…` | |
| Stalled readers | `StalledReadersIT` | 0.2.0: OutOfMemoryError |
| Unknown time zone | `CalendarCodecTest` | Reverted |
| Full site disk; no total of entries | `DiskFailureTest.deletionOrExpiry…`; `NewContentScenarioTest.limitOnEntries…`. `pauseMs` no longer exists | Both reverted |
| Deleted keys on disk | `DeletedRankingTest` | Reverted |
| Longest key; impossible condition; admin token | `StalledReadersIT`; `CoordinatorServerTest`; `ReleaseArchiveIT` | 0.2.0; reverted; 0.2.0: 401 |

## The changelog's upgrade statements, on real processes

| Statement | Result |
|---|---|
| Totals need upgraded sites | **Wrong.** Answers have `total` at once; only `count` lacks it. The text is corrected |
| Closed periods need upgraded sites | True. A period that was open during the sites' upgrade never became final, which the text now says |
| No way back | True. One replica of three could go back. Once all were upgraded, a replica and a site of 0.2.0 each exited and named the format version. Both served again with the new jar, and had lost no event |
| `--exact-counts` keeps the counts | True, and now part of `RankingsUpgradeIT` |

A replica of 0.2.0 lost 16 elections in a row to an upgraded one, which starts its own sooner. The test now upgrades a follower, and so needs no luck.
