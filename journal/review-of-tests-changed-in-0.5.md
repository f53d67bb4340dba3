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
| Single reads in `checks/promises` | As strict. They are repeated within the 45 s of a step. Changed by the reviewer, and [described there](promise-check-of-0.5.md#races-of-the-checker) |
| `CoordinatorDiskLossIT` | **Slightly weaker.** It repeats `replicas set` after `outcome_unknown` with a new term, as the manual says. An election that the change itself causes would pass |
| `RankingInvariants`, a retired site without a gap | **Slightly weaker.** It excuses a blocked answer while the prefix counts that site. The rule `backfill-gap` of the promise check lacks this exception |
| `QueryPhases`, at a low entry limit | **Slightly weaker.** It reads a backfill's progress from the prefix if the answer names `state_limit`. Both deadlines still apply |
| `KafkaCheckpointsTest`, `SitePositionTest`, `LogFormatTest` | Stricter: they require a new notice or message |
| `ArchitectureTest` | As strict: `benchmarks` may now depend on `cli`, and not the reverse |
