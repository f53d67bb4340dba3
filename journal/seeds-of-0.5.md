# Seeds 1,601 to 12,000 before release 0.5

CI runs seeds 1 to 1,600. One sweep of the next 10,400 had 33 failures. None was lost data or a wrong ranking at the stated watermarks. Two causes were fixed in the product.
The sweep ran before those fixes, which change some runs with clock steps, and was not repeated. [The backfill's entry](backfill.md) has more on the seeds that concern it.

| seeds | kind | cause | outcome |
|---|---|---|---|
| 3781, 4008, 5472 | Lasting block | [Stale sites in a later period](bugs/sites-in-a-later-period-block-the-ranking.md) made the planner leave out the others | Fixed |
| 6702, 6839, 9380, 11847 | Lasting block | Inferred: the same. Each has a calendar ranking and wrong clocks, and passes with that fix alone | Fixed |
| 3925 | Missing flag | [A slow clock moved a retirement back](bugs/slow-clock-redated-a-retirement.md) | Fixed |
| 6004 | Missing flag | An event's time was 1.56 s early, within the clocks' tolerance of 2 s. The leader's clock was 0.95 s behind, and a site with a wrong clock took its time from that. Inferred: the rest is the schedule's delay on a slow link. The check allows the larger of the two errors, but not their sum | Open: `KnownSeedFailuresTest` |
| 2294 | Lasting block | A ranking whose keys fill its share exactly stays at `state_limit` | Open: `KnownBackfillLimitTest` |
| 7618 | Late, flagged | Spills starve a backfill | Open: `KnownBackfillLimitTest` |
| 9228 | Late, flagged | Inferred from the message alone: the same | Open |
| 4394, 9508 | Late, flagged | A site reports a period only after its backfill, which made a step of 250 events in about 3 s in 4394. With a later deadline the periods close, after 150 s and 100 s. Why the steps are rare was not traced | Open: `KnownSeedFailuresTest` |
| 7266 | Late, flagged | Inferred: the same. With a later deadline the period closes after about 110 s | Open |
| 6639 | Late, flagged | After a slow link, a site reported to the former leader for 39 s, and then recovered. Inferred: it was still receiving that leader's delayed frames | Open: `KnownSeedFailuresTest` |
| 2509 | Needless flag | A merge's first receiver stayed `stale` in a window for about 150 s after the counts had gone to another. Inferred: it keeps the source's range of wrong times, which a leader's clock had put 170 s ahead | Open, without a test: the seed passes since the two fixes, presumably only because its run has changed |
| 9872 | Late, flagged | One answer was 0.3 s late, with `resolving`, at a low limit on entries and with locators of 4 bits. Not traced further | Open, without a test |
| 9846 | Messages | At a low limit on entries, plans for a ranking over all time repeat at rest: 116 reports in 6 s. Not traced further | Open, without a test |
| 11412 | Messages | A session restarts in a change of the catalog at a low limit. Inferred: the cause of seed 905 | Open: `SimulationTest`, seed 905 |
| 2082, 4060, 4187 | Checker | It expected a gap in a blocked answer that preceded the site's first report | Corrected |
| 7724, 9316, 9583, 11450, 11877 | Checker | Inferred: the same. Each passes with the corrected checker and the unchanged product | Corrected |
| 3323, 4910 | Checker | Its own ranking made the limit on entries too low to show a backfill's end | Corrected |
| 7460 | Checker | It expected a stale flag for a mistimed event that the ranking's condition excludes | Corrected |
| 3318 | Checker | It counted 3 holders of offsets, where the coordinator had 7 with the kept reports of lost logs, and had rightly dropped single offsets | Corrected |
| 2853 | Checker | A period that a wrong clock had delayed closed 0.19 s before the deadline, and the leader stores closed answers every 0.25 s | Corrected: one more pass, only if the ledger has the answer |

Seeds 2853 and 4394 first looked like lost final answers. Both periods close, and their answers equal the recount.

## A check that was restored after the sweep

The sweep lacked the check that a backfill lowers a first position only while earlier batches can be in its interval. With it, seed 10356 failed: a site lowered that position although the earlier whole batches were 3.45 s older than the creation.
*Wrong guesses:* that its batches were mistimed; that a clock's correction had widened its bound; and that its restart had, which the review refuted. The position divided a later batch, and the check had left that batch out.
It now includes a divided batch and no other, as the review proposed, and the seed passes.
