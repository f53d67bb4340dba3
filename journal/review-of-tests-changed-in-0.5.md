# Tests that 0.5 changed

Two models that had written none of the code read the replacements of fault tests, and ran their own recounts on real processes. They found eight bugs that lose or repeat
data, all in new code and all fixed ([bugs](bugs)). They did not open every changed test. These replacements are **less strict**, and are still to be repaired:

| Test | What it no longer checks |
|---|---|
| Resets in `checks/promises` and `SiteDiskLossIT` | All use `--discard`, so the black-box check never runs the default reset. `ResetIT` does |
| The checks of a late adoption | `gap_first` with the status `live` passes, by design. The simulator's check is off after a rebuild or a reset |
| Three cases of an upgrade from 0.3 | Their symptom remains as a flag. A rebuild from 0.3 has no test |
| `RankingsUpgradeIT` | A lost site, and a period that ends during the upgrade |
| OTLP | No test combines it with a cut mirror |
| The simulator's restore of coordinators | It skips an idle cluster, where a backup of any age escapes. Four of 12,000 seeds failed before that, of which one was analysed |
| Three models in `RotationModelTest` | They accept any missing line while a file is held. Five of 720 runs beyond the default seeds fail |
| One-shot runs over copies and other names | No model covers them |
| `FileFollowerTest`, `SimilarLogsTest` | Eight assertions adopt whatever is held, without naming it |

The simulator's archive has no retention, its senders' reports have no delay, and its restore has no reset after the backup. Each of these hid one of the eight bugs.

## The changes for rounded counts and backfill

Each was read by someone who had not written it. Six became weaker, and four of them are restored:

| Test | What it no longer caught | Now |
|---|---|---|
| `QueryPhases` | A slow backfill | A total deadline of 120 s, beside that of each progress. The first deadline was 30 s, but the slowest of 142 backfills takes 47.5 s, and the next 20 s |
| `RankingInvariants` | A `first` that falls without a backfill | It may fall only while an earlier batch is within 3 s of the backfill's interval. The largest distance in 1,019 falls was 0.8 s. Seed 27 catches a site that fills every ranking from its first record |
| `PlannerTest` | The rounds of a surprise among rounded counts | The old case passes unchanged, and is back beside the new one |
| `KnownLateAnswersTest` | Its symptom at one given limit | One limit again, half of the entries, where 80 of 150 answers show it |
| `Liveness` | Up to 30 s of `state_limit` after a merge at the entry limit | Not restored: it is a known issue of the protocol |
| The promise check, while records are retained | Events from up to 5 s before `counted_from` | Not restored: the manual allows "a few seconds", and they are recounted |

The 390 of the first 1,600 seeds that retain records have the same totals of faults, answers and simulated seconds with these checks.

## The last changes before the release

| Test | Finding |
|---|---|
| Seeds 224 and 905 in `SimulationTest` | The sweep requires exactly these two failures, so no other seed is excused. They end early, which hides their later checks. With only the failing checks of P5 disabled, both pass to the end |
| The same seeds in `plant-bugs` | As strict: they never count as a catch |
| `NonMemberVoterTest` | As strict. It repeats only the set-up's request, until the change has begun. It still skips itself if an election disturbs the set-up |
| Single reads in `checks/promises` | [Changed by the reviewer](promise-check-of-0.5.md#races-of-the-checker), and therefore [reviewed below](#the-reviewers-own-changes-and-the-last-seeds) |
| `CoordinatorDiskLossIT` | **Slightly weaker.** It repeats `replicas set` after `outcome_unknown` with a new term, as the manual says. An election that the change itself causes would pass |
| `RankingInvariants`, a retired site without a gap | **Slightly weaker.** It excuses a blocked answer while the prefix counts that site. The rule `backfill-gap` of the promise check lacks this exception |
| `QueryPhases`, at a low entry limit | **Slightly weaker.** It reads a backfill's progress from the prefix if the answer names `state_limit`. Both deadlines still apply |
| `KafkaCheckpointsTest`, `SitePositionTest`, `LogFormatTest` | Stricter: they require a new notice or message |
| `ArchitectureTest` | As strict: `benchmarks` may now depend on `cli`, and not the reverse |

## The reviewers' own changes, and the last seeds

A model that had written none of these changes read them, and ran nothing.

| Commit | Test | Finding |
|---|---|---|
| 5d779d1f | `ExpectedLog.findMistimedEvent` | As strict. The simulator has two projections. `KEY` counts every event, and is not filtered. `WEIGHTED` loses only its filtered and skipped events, which the recount omits too. A weight of 0 is still checked |
| 5d779d1f | `KnownBackfillLimitTest` | As strict for seed 2294. Seed 7618 asserts a live ranking whose backfill does not progress, but not that spills are the cause |
| e29cde2a | `RankingInvariants.checkOffsetSums` | As strict, by the coordinator's rule, which divides its limit among all holders, kept logs included. The exemption starts earlier only beside a kept log, and still covers only keys without single offsets. As before, it counts sites that never had an offset |
| e29cde2a | `PeriodPhases.waitUntilStored` | **Weaker by 0.25 s in 30 s**, only after a wrong clock or at a low limit, and only if the ledger has every missing answer. It does not require that the period has just closed. A lost answer still fails |
| e29cde2a | `KnownSeedFailuresTest` | New, and excuses no seed of the sweep. The messages of 4394 and 6639 name symptoms, so another cause would pass too |
| 30482a49 | Answers in `checks/promises` | As strict. The answer that met the condition is the one that is checked. The errors of queries are planted in the whole record, and each must still add a finding |
| 30482a49 | A site's status in `checks/promises` | **Slightly weaker.** Each read has 45 s of its own, also where the site must be up: in a healthy interval, and while its mirrors are down. A failed read there ended the run, and now leaves no trace. A repeated read also lengthens the interval of a WAN rate. Only a read after a start needs the retry |
| 4f6e8503 | `PlannerTest`, `KnownLateAnswersTest`, `QueryPhases` | Stricter than before that commit. The total deadline of a backfill remains four times the first one |
| 4f6e8503 | `RankingInvariants.needsBackfill` | Stricter than before, but **restored only in part**. For a window with the default backfill, the interval starts at 0, so `first` may always fall. Elsewhere it checks whether `first` may fall, and not how far |

Both of the last fixes of the product do what they state:

| Commit | Finding |
|---|---|
| 88cb910b, `SiteRegistry` | A date can only be later than before, which adds flags. A retirement under a clock that is ahead now passes that date to `lost_before` of a later reset too. Queries and final answers can then be `degraded` until the true time has reached it. A second reset before then has an earlier date, so `LifecycleRecovery` would not repeat it after a restore of a backup from between the two. A reset under such a clock had that effect already. No test was found for either |
| c27256b4, `RankingPlanner` | The new condition holds exactly if a site that is not stale has the latest start. Otherwise all sites are planned, and no published proof depends on that choice. It judges a site by the age of its cut, and not by its clock's offset |

## The check of a backfill after seed 10356

By reading alone, 71c0a92a is at least as strict as da3b0ddb, which let `first` fall always, and hides no wrong count: the recount still starts at `first`, and the old check was wrong to omit a batch that `first` divides.
**The code does not support its explanation**, so the seed's cause is open: `CommitGroup.writeRecords` reads the bound before it logs the next batch's time, and a restart does not raise it; a block's header has that batch's time only if the block starts inside the batch or the log had no times, and a step that ends inside a block keeps its previous bound.
It is **weaker than necessary**: it includes the batch at `first` even without a restart or a divided batch, and since that batch normally follows the creation, a needless first step of a backfill now passes.
The check was then narrowed to a divided batch, as this review proposed. Seed 10356 passes with that, which shows its cause.
