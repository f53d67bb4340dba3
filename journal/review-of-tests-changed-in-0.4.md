# Review of the tests that changed after 0.3.0

A model that wrote none of the changes read the diff of every existing test that lost or changed a line between 5f2a227 and 2a3ae8a.
The five tests marked weaker have since been restored, as the reviewer proposed, and the weaker script was not adopted.
A row that names no run was only read. The runs had a load average of 180 to 250.

| Test | What changed | Verdict |
|---|---|---|
| `SiteServerTest` | A site that starts without a leader must now refuse events. The old 200 is required of a running site | **Weaker.** The old site reached a follower without a leader, and the new one reaches no coordinator. It also posts only once, as soon as it has lost the leader |
| `SecondProcessIT` | The cut-off copy must refuse. The fork comes from an event acknowledged in an outage, and a backup from before it | **Weaker.** The checks of `forked`, `degraded` and the reset remain, but s1 has no load while the fork is detected, so its log never passes the fork's last position |
| `ShipSamplesIT` | Each sample has its own state directory | **Weaker.** One directory also showed that similar files are not taken for copies. Only `gzip-then-plain` collides: in a run, all other samples could share one |
| `ReleasedDirectoryIT`, 0.1.0 | Waits for a live answer, after one read under load was `degraded` | **Weaker.** Waiting for the status is right, since a late answer may say so. But the first answer's version, keys and watermarks are no longer checked |
| `UpgradeTestBase` | The previous release is 0.3.0, so a regional ranking must advance in the mixed states | **Weaker** in one point: no test is left of the 409 for a ranking above the feature level, which a log of 0.2.0 can still meet. The rest is stricter |
| `ReleasedDirectoryIT`, later releases | Also opens a directory of 0.3.0 | As strict. The generator omits only the point of the current view, which is not stored |
| `fork-in-partition.txt` | The cut-off original has the uncounted events, not an unconfirmed copy | As strict: the same refusal, flag, watermarks and reset. `start-without-leader.txt` has the old trigger |
| `old-replicas.txt`, `restart-during-failover.txt`, `MalformedFrameTest` | Version numbers and one message | As strict |
| Promise fault "replaced site process, coordinators paused" | The replacement must refuse after 8 s without a leader. The coordinators run only for its confirmation and its batch | As strict. The leader refuses only a hello, which the paused process cannot send, so only the mirrors can stop that process, as before |
| Promise rule `lost-log-ack` | Every acknowledgement on a lost log is a violation | Stricter, with a planted behaviour for the early case |
| Promise rule `final-watermark` | A run ends with a read of every ranking | As strict. The rule is unchanged, and had judged a read from before the last acknowledgement. `freshness` still judges the other reads |
| `StateLimitTest` | 6,600 ties in place of 6,000, which are now proved. The old workload is a second test | As strict. In a run without the rule that keeps `state_limit`, both tests failed |
| `CombinedLineParserTest` | Four rows expect no host or client, in place of a guess between two addresses | As strict: each still has one exact result |
| `PeriodCloserTest` | The old test of retired sites runs at level 3, and new ones at level 4 | As strict: the same body |
| `HistorySamplerTest` | Expects one more sample before a gap | As strict: an exact list, and level 3 keeps the old result |
| `GoldenFormatTest` | Messages of versions 3 and 4; commands of 2 to 4 | As strict. No golden file of versions 1 to 3 changed. `messages-2.txt` left with its wire version. In a run, the jar of 0.3.0 gave every checksum of the six new `log-3-*` files |
| `simulator/plant-bugs` | One pattern follows the source text | As strict: the same bug |
| `MemoryDisk`, `MainTest` | A failed sync drops its writes; one more assertion | Stricter |
| `Machine` | A process may exit with a corrupt file | As strict: only in a test that has damaged the disk |
| `CrashModelTest`, `WindowTest`, `TrustedClockTest`, `CurrentViewTest`, `DashboardNavigationIT`, `LauncherScriptIT`, the fixtures and `.ci` | Changed signatures, and additions | As strict |

## Adapted reproductions

| Script | What changed | Verdict |
|---|---|---|
| `gained-label-ignored-without-leader`, `gained-labels-wait-for-coordinator` | If the site refuses events for 20 s, the coordinator returns before they are sent | As strict. The site still starts with a new label and no leader, and the expected counts are the same |
| `lower-k-does-not-end-state-limit` | 19 new keys are 130 bytes long, since the old ones no longer reach the limit | As strict. It still requires `state_limit` first, and a live answer within 45 s |
| `final-answer-omits-events-of-a-site-upgraded-in-the-period` | Also accepts a final answer that is `degraded`, with only that site `stale` | **Weaker.** The trigger is the same, but the original rejects this answer: it is final, omits 100 saved events, and has the wrong order |
| `large-frame-stops-mirrored-site-after-upgrade`, `large-batch-crash-loop-with-mirrors-after-upgrade` | The original batch stops a site of 0.3.0, which is then upgraded | Additions, with the same trigger. The originals are unchanged |
| `failed-sync-of-raft-log`, `rolling-empty-disks-keep-history`, `mixed-replicas-copy-history` | New | They replace nothing. The second's wait for `/readyz` was raised from 200 s to 600 s after a timeout, and it still requires every file |

## Later changes

Two more models reviewed these, by reading.

| Check | What changed | Verdict |
|---|---|---|
| `is_adopted` in the promise check | After a creation under faults it accepts a stale site whose ranking omits a batch from over 2 s after the creation | Justified, since the fix flags that site. It also accepted `degraded` without a stale site, and a flag that never ends. Both are corrected |
| `WindowInvariants` in the simulator | The same excuse | Justified. It excused rankings without a creation time too, which is corrected. It excuses from 2 s, where the product allows 15 s within a session |
| `Simulation.changeCatalog` | Allows a site that leaves its relay one new session | The old check was wrong. The first replacement was weaker, and has been changed as the reviewer proposed |
