# Third review of the tests that changed for 0.4.0

A model that wrote none of them read every change to an existing test, check or guarantee between d8cf40e and 3b736cd, and the tests
of a9a3bf7, d8cf40e, 275930b and 83c1905. A row that names no run was only read.

| Test | What changed | Verdict |
|---|---|---|
| `Liveness`, deadlines | A low entry limit adds 3 s, where it gave 30 s. Most waits after a removal or the last event have 5 s | Stricter, but **weaker** (1) in two places. A wait of 30 s has 33 s at a low limit, and the last events have two waits in a row, up to 66 s for 30 s |
| `Liveness.hasRecentLowLimit` | The allowance lasts 5 s after a deletion has made the limit sufficient | Stricter within that check, which was skipped. **Weaker** (2) in the next phase, which had no allowance. In a run with 1 and 2 corrected, seeds 1 to 200 passed |
| Script `flood-exceeds-site-memory-limit` | Deleted with the fix | **Weaker** (3). `HeapAccountingTest` supplies the heap's size itself, so no test measures a process or notices if `SiteCommand` omits `withProcessHeap`. In a run the script passed, with 1,041 MiB |
| Script `label-loss-drops-events-from-final-answer` | Deleted with the fix | **Weaker** (4). `LabelChangeTest` checks the site's counts of the period, and no test the final answer. In a run the script passed |
| The README's row on restored coordinators | "Every replica" for "the only replica or a majority" | **Weaker** (5). A restored majority still loses confirmed commands |
| `view_rules.py` | Exempts a site from the end of its outage until its next report | Weaker, with a reason: P4 covers reachable sites. The next healthy interval ends the exemption, and a planted error tests its end |
| P2, `ExpectedLog`, `TestSite`, `label_rules.py` | Leave out events that a site saved without the labels | Weaker in form, as `first` and `watermark` no longer suffice for a recount. No such event was ever counted, and the excuses for a new `first` and a blocked answer are gone |
| `docs/rankings.md`, a site that is cut off at a creation | Only events after the command's end are flagged | Weaker in wording. The deleted scripts measured from the same moment, which is now 5 s later |
| The other guarantees | A fork can be merged; 503 for 10 s after a restart of every replica | Stronger. The second costs availability |
| `PlantedBugTest` | d8cf40e made every fault a rollback. A scripted history then replaced the search | The first changed the workload to pass. The script is as strict: it requires P3 with the bug and `log_lost` without, and `plant-bugs` still plants it under random faults |
| `ClockHistory`, `SiteMerge`, `IdleMessageCheck`, `RankingInvariants` | Fewer excuses for times, blocks and idle rounds; a flag is allowed until a merge's time | Stricter. The new allowance is the fix's cost, and the simulator checks the time at which it ends |
| `SimulatedSite` (83c1905) | Abandons an unsaved batch with a wrong time before each commit | As strict: a real site takes the time at the append, and no check changed |
| `power_faults.py` | A fault must hold a sync, within 90 s; four segment losses for two | Stricter. The earlier 30 s could not fail |
| `period_rules.py` and the other promise checks | A retired site may be excluded; shared methods | As strict: only the new scenario records such a retirement |
| The two label scenarios, `CurrentViewIT` | A site without the labels stays active | Stricter. The old values asserted the lost events. `CurrentViewIT` needs 275930b |
| `site-given-up-in-rebuild.txt`, `GoldenFormatTest`, the golden files | A new generation; new fields | As strict. Only files of the unreleased version 4 changed |
| `HttpServerTest`, `MembershipTest`, `PeriodCloserTest`, `VanishedFileTest` | More cases and assertions | Stricter. The half that `HttpServerTest` lost asserted the bug |
| `SnapshotTransferTest`, `MirrorCapacityTest`, `MergeTest`, `DirectoryLinkTest`, other tests and fixtures | A literal for a constant, batch times, signatures and shared methods | As strict, with the same workloads and assertions |
| `ArchitectureTest`, the coordinator's `DroppedConnectionTest`, `ProgressWatchdogTest` (a9a3bf7) | The second review's corrections; one more argument | Stricter |
| The two deleted scripts of late adoptions | | Covered in parts: `CoordinatorServerTest` has the wait, `NewRankingTest` the late catalog, and `AdoptionGapsTest` the flag |
| The nine other deleted or replaced scripts | | Each symptom has a test: `ForkIT`, `ClosedPeriodIT`, `MergedSitePeriodTest`, `regional-rankings.txt`, `label-loss-in-exact-ranking.txt`, `MirrorCapacityTest`, `BatchBuilderTest`, `HttpServerTest` and `ShipAndTopIT` |
| The README's known issues | | By a script: each of the 34 rows names a test that exists, and each of the 40 cases has a row. No row has the [slow fallback from UDP](bugs/slow-fallback-when-udp-ends-at-once.md), or the [gap that a leader's clock hides](bugs/adoption-gaps-were-misjudged.md) (6) |

`.ci/run` did not change.

The merge of a fork, and with it `ForkIT`, was [undone](bugs/forked-events-are-never-counted.md) after this review, and its known-bug case restored. The two waits of `Liveness` are repaired as proposed, and `ClosedPeriodIT`
and `SiteCommandTest` cover the two deleted cases that had no test.

## From 3b736cd to 8fd1ee4

Again a model that wrote none of the changes read them. A row that names no run was only read.

| Test | What changed | Verdict |
|---|---|---|
| `Simulation.failOver` | 20 s for 11 s after a power loss, if a NAT has dropped all idle links of a site with UDP | Weaker, with a reason: P4 has stated the 20 s since 0.2.0. In a run seed 4862 took 12.25 s, and none of 168 failovers under NAT restarts got the allowance. **Weaker** (7) for the other sites, which get the 20 s too. Seed 4862 passed with 11 s for them in the current view. The README's known issue lacks the 20 s (8) |
| `RankingInvariants.checkOffsetSums` | Exempts a key without single offsets, once the ranking has exceeded the room for them | Weaker, with a reason: the protocol documents that such a sum is only an upper bound, which `TrueCertificates` still checks. In a run the exemption began in 2 of 131 combined seeds, and both planted bugs in these sums were caught |
| `Liveness` | The 3 s extend no wait beyond 30 s, and end with the check of freshness; the last two waits share a deadline | Stricter: it corrects 1 and 2. At a low limit those two waits can still take 33 s together |
| `SimulatedSite`, `SimulatedProducer`, `CurrentViewIT` | 83c1905 and 275930b | As in the first table |
| `view_rules.py` | A site that the run retires is expected while the view lists it as `active` | Stricter. It was exempt for the whole run |
| `planted_ranking_errors.py` | `drop_first_of_prefix` takes a prefix of at least two keys | As strict. The empty prefix was no error, and the other errors edit the same answers |
| `SnapshotFlowControlTest` | The slow transfer sends a chunk before each reply; two more tests | Stricter, with the same times and assertions. A reply now waits for the sender's next operation |
| `TestGroup` | A dropped connection also loses the entries of its open calls | Stricter: a harder fault, with the same timeouts |
| `ClosedPeriodIT` | Two sites have a label; one more test | Stricter: it corrects 4. The other tests keep their times, events and assertions |
| `ClosingPeriodTest`, `LabelChangeTest` | The receiver's clock is confirmed before a merge | As strict. Such a merge has required that since 597be17, and `MergeTest` asserts the refusal |
| `ForkIT`, `ForkMergeTest`, script `spilled-fork-cannot-be-merged`; P1 and the README on forks | Removed with the merge of a fork | Weaker, with a reason: the code is gone, and was never released. P1's sentence and the restored script `cut-off-process-acknowledges-after-takeover` equal those of d8cf40e |
| The README's row on restored coordinators | Names the only replica or a majority again | Stricter: it corrects 5 |
| `EditedCopyTest`, `VanishedFileTest`, `PeriodCloserTest`, `SiteBackupTest`, `DroppedConnectionTest`, `LinkEndTest`, `HttpServerTest` | More cases | Stricter |
| `CommitStallMonitorTest`, `FenceTest`, `FormatTest` | One more argument | As strict. The released report's bytes did not change |

`.ci/run` did not change. With `--faults NAT_RESTART`, seeds 120, 138, 689 and 910 of the first 1,000 fail at 8fd1ee4, in checks that these changes did not touch.
Two merges are refused because a site has not connected, one answer lists a site as `log-...`, and one lists a site that never had the ranking's labels.
In the three traces that were read, the phase after a rebuild begins 6 s after it. In seed 689 the site had not connected again, so the
new leader could not know its labels, and listed it as stale with no events. The simulator seems to assume that every site has
connected by then. It has not been changed. Findings 7 and 8 are corrected.
