# The promise checks of 0.5

The first check was of locators, copies and summaries. A model that had written none of the code recounted the answers of three clusters of real processes, each with three coordinators and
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
| `InterruptedMembershipChangeTest`, a fence below the added replica's last entry | The test was wrong, by the code; the failure was not reproduced. A leader sends an entry before it has synced it, and its record covers only synced entries, which suffices because it counts itself only for those. The test now requires the acknowledged write, and after a reboot the last entry. Waiting for that entry without a reboot was wrong too, and timed out |

## The check of the release

A model that had written none of the code ran every fault of all 26 scenarios on da3b0ddb, on new seeds. That precedes the last fixes of the Raft log's purge, of `ship`'s batches
and of a retirement's date. Three to six clusters shared 8 cores with other work, and the machine's load average was 80 to 340.

```sh
EDGETOPK_JAVA_OPTS=-XX:TieredStopAtLevel=1 checks/promises/check.py DIRECTORY --scenario NAME --seed 7351 --duration 3000
```

**No run lost data or gave a wrong answer.** The complete runs have 283 faults, 39 million events and 1.04 million answers of the default ranking. Each self-test reported every planted error.

| Result | Scenarios, with their numbers of faults |
|---|---|
| No finding | `queries` 8, `mirrored-queries` 9, `membership` 22, `regional` 28, `churn` 24, `skewed` 23, `ties` 23, `links` 10, `identity` 8, `labels` 8, `full-disks` 8, `periods` 6, `clocks` 6, `merge` 5, `slow-links` 4, `fast-links` 4, `flood` 3, `many-links` 1, `state-limit` 1 |
| Only timing rules missed | `power` 14, `partitions` 8, `merged-periods` 5, `combined-periods` 2 |
| **Not ready within 45 s** of a restart of every replica, which ended the run | `rankings` at its 2nd fault, `mirrored-rankings` at its 8th, `mirrored-power` at its 2nd |
| Those three on seed 7352, at a lower load | `rankings` 17 and `mirrored-rankings` 19 without a finding; `mirrored-power` 17 with timing misses |

The three failures were at load averages of 170 to 310, and seed 1 of `rankings` had a fourth. In the two whose logs were read, the replicas took 10 to 25 s to start. Then the term rose 7 and 9 times,
partly because a leader without CPU time is silent for 150 to 300 ms. The limit is unchanged, and the cause is not fixed. Whether 0.4.0 recovers sooner under that load was not measured.

### What is promised, and what checks it

| Promise | Rules of `checks/promises` |
|---|---|
| P1, with retries and power losses | `positions`, `resend`, `final-watermark`, and the scenarios `power` and `mirrored-power` |
| P2, with count bounds and windows | `ranking`, `count-bounds`, `total`, `window-time` |
| P3, and 503 from a replica that is not current | `version-order`, `stream-order`, `isolated-read` |
| P4 | `stale-flag` and `site-list`. A miss of the 2 s, `freshness`, is reported but fails no CI run |
| P5 | `message-share`, `message-rate` |
| A site that starts acknowledges nothing until its log is confirmed | `lost-log-ack` |
| A blocked ranking's current view advances, and states what it omits | `view-freshness`, `scope` |
| A flooded ranking delays no other | `freshness` in the scenario `flood` |
| Churn at rank k, bounded state, and a failover during a resolution | `link-rate`, `leader-rate`, `entry-limit`, and `ranking` in the bursts. With at most ten sites, so not at scale |
| A running site acknowledges through an outage of the coordinator | **No rule**: `unacknowledged` looks only at the end. In the records of `regional` and `churn`, the 5,876 batches of a leader's kill, pause or deposition and of a rebuild each took one attempt and at most 0.17 s |
| A reset keeps what the site had reported | **No rule**: every reset uses `--discard`. `ResetIT` checks it |

### Races of the checker

Two scenarios failed on seed 1 under the same load although the product was right. `links` read the status of a site that was still starting. `state-limit` waited for a live answer, read it again, and
got none. Every such read now waits, and uses the answer that met its condition. The errors of queries are planted in the whole record, since no query may have ended before the first fault.

### Reproductions of earlier bugs

109 of 111 pass, including all 33 of log formats and rotation, and none shows its bug. Two failed in their set-up:

- A window at `state_limit` after a flash crowd: its ranking is now refused at 500 entries for each site. A copy with 600 entries and 600 tied keys, the least that is admitted, passes.
- A failed sync before a reboot: the volume's free space fell before the script had filled it. A second run passes.
