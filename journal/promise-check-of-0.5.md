# The promise check of locators, copies and summaries

A model that had written none of the code recounted the answers of three clusters of real processes, each with three coordinators and
four sites. The load average was 90 to 210, so no delay was checked.

## Runs

Each site got about 600 records a second, with keys of 40 bytes that changed every 3 s. The rankings were over all time, over windows of 10 s to a
minute, by bytes, and over an hour that ended during the run. Pollers read the four views and that hour from every replica, in full and with `sites=summary`.

| Run | Rankings | Faults | Answers recounted | Summaries compared |
|---|---|---|---|---|
| 1 | 45 | 10 pauses and 4 kills of the leader, one with an empty disk and one as the hour ended; a site's kill; a deletion; a retirement; a reset; a kill of all replicas | 3,700 | 3,474 |
| 2 | 45 | The same, with exact counts in one window and a reset with `--discard` | 3,628 | 3,384 |
| 3 | 15, and 12 created later | 30 pauses of the leader, 0.1 to 2 s apart, during creations and deletions; a site's kill | 1,916 | 1,796 |

No answer broke a rule: the order, bounds and total; acknowledged positions; the order and content of versions; the stale flag; an unchanging final
answer; a summary's agreement with the full answer. Run 3 had two added trace statements. A quarter of its sampled entries were locators, and it proposed 595
copies of reports, each the first after its stored certificate. A chain of copies is covered only by `ReportRecoveryTest`.

After the reset of run 1, the kept reports blocked all 15 rankings over all time and the hourly one until the run ended. That is documented, and these keys are
nearly tied. Whether locators, which have no lower bound, make it more frequent was not measured.

## Changed tests

| Test | Finding |
|---|---|
| `PeriodClockTest.delayedFirstScheduleIsNoWrongClock` | **Weaker.** It passed with an `AGREEMENT_TIMEOUT_MS` of 0. A site now reports as soon as it resumes, so its schedule was corrected before the restarted site's grace had ended. A second delay, of 5.5 s, catches that again |
| `WanBenchmarkTest`, with four lost sites instead of one | As strict: with its bug restored, a site has 2.68 messages a second against a limit of 1.5 |
| `period-grace` in `checks/promises` | Stricter for a restarted site. No planted error covers its upper limit |
| `InterruptedMembershipChangeTest`, a fence below the added replica's last entry | The test was wrong, by the code; the failure was not reproduced. A leader sends an entry before it has synced it, and its record covers only synced entries, which suffices because it counts itself only for those. The test now requires the acknowledged write at once, and the last entry after the fence's renewal |
