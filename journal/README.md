# Journal

Each file records one decision, measurement or review, with the options that lost. A file describes the code of its time, and its later sections can
revise earlier ones. The [internals](../docs/internals/architecture.md) describe the present design. Sections whose heading ends with "in release 0.5" have that release's constants and special cases.

## The protocol

- [The baseline](baseline.md): the first protocol, with constant offsets
- [Certificates, plans and what is replicated](certificate-design.md)
- [A model of certificates and dormant offsets](certificate-model.md)
- [The entry of format 5](entry-of-format-5.md): one layout for locators, rounding and columns
- [Bringing the WAN cost to the floor](slack-allocation.md)
- [Reports for rising keys, windows and weights](rising-keys-and-windows.md)
- [Quantized counts and short plans](quantized-counts.md)
- [Rounding sums of weights](rounded-weights.md)
- [Locators](locators.md): when a hash replaces a name
- [Dormant keys](dormant-keys.md): old keys without an entry at each site
- [Cold start and flat traffic](cold-start-and-flat-traffic.md)
- [A start in one round](start-in-one-round.md)
- [Young cuts that each need a round](young-cuts.md)
- [Reachability at the state limit](state-limit.md)
- [Room for 100 rankings](ranking-admission.md)
- [The limit on totals](limit-on-totals.md)
- [The current view](current-view.md): a fresh answer while a site is lost
- [Silent sites](silent-sites.md): no site holds the others' cuts
- [Rankings over labelled sites](regional-rankings.md)

## Links and their bytes

- [Many rankings in one session](rankings-in-one-session.md)
- [Coding a site's rankings together](report-coding.md)
- [What a report pays for each ranking](many-rankings-in-a-report.md)
- [A model for names](name-model.md): compressing new keys
- [One scheduler for each link](link-scheduler.md)
- [Pacing a link by the packet](link-pacing.md)
- [Flow control at the leader](flow-control.md)
- [Reports as datagrams](datagrams.md)
- [Packets by cause](packets-by-cause.md): what headers and repairs cost
- [Loss and stragglers](loss-and-stragglers.md): one late report among hundreds
- [Finding dead links, and when to relay](dead-links.md)
- [A tick of 1.25 s on far links](long-tick.md)
- [TLS provider for the links](tls-provider.md)
- [Thousands of sites connect at once](reconnect-storm.md)

## The coordinator's cost

- [The leader's cost per entry](leader-cost.md)
- [Sums by dense key ids](dense-verifier.md)
- [Certificates in recycled rows](columns.md)
- [Work for each site in each log entry](site-table.md)
- [The coordinator's memory](coordinator-memory.md)
- [Late reports and elections under a large state](late-reports.md): tens of thousands of tied keys
- [An overloaded leader](overloaded-leader.md)
- [Warming up the leader's code](warm-up.md)

## Replication and failover

- [The restart gate](restart-gate.md): why a restored replica loses no commit
- [A restart without the peer that is down](volatile-record.md): the record in `/dev/shm`
- [Answers after the coordinators are restored from backups](restored-coordinators.md)
- [When a site's saved state may change the cluster](hellos-and-recoveries.md)
- [Changing the membership](membership-change.md)
- [Guards against faults of Ratis 3.3.1](ratis-guards.md)
- [Failover time](failover-time.md)
- [A failover within 2 s](failover-by-copies.md)
- [Elections and the backlog of applying](elections-and-backlog.md)
- [Recovery from a loss of power](power-loss.md)
- [Erasing a deleted ranking from the coordinators' disks](erasing-deleted-rankings.md)
- [Versions without a clock, and formats that can change](versions-and-formats.md)
- [One format in the live code, and an importer for the others](importer.md)
- [The step to format 6](step-to-format-6.md): a replay instead of a frozen copy

## Reads, history and queries

- [Linearizable reads](linearizable-reads.md)
- [Many readers of large answers](many-readers.md)
- [Answers without the healthy sites](site-summary.md)
- [Counting any key by site](count-queries.md)
- [A site's own ranking](local-ranking.md)
- [Counts and rates on screen](displayed-rates.md)
- [The dashboard's state](dashboard-state.md)
- [Storing past answers](history-store.md)
- [The time of stored answers](history-clock.md)
- [The final answer of a calendar period](closed-periods.md)
- [The log decides each final answer](final-answers-in-the-log.md)
- [A late adoption is stated by positions](adoption-gap.md): a site that learns of a ranking late
- [The layout of retained records](retained-records.md)
- [A query is an internal ranking](queries-as-rankings.md)
- [Backfill walks backwards](backfill.md)

## A site's storage

- [The site's log: key ids, snapshots and torn frames](site-log.md)
- [The count table](count-table.md): the dictionary and counts in memory
- [Cold keys on disk](cold-keys.md)
- [Storing windows and many rankings](window-storage.md)
- [Windows and the limit of 2^60](window-weights.md)
- [What rankings share at a site](shared-site-work.md)
- [A ranking for each host](a-ranking-for-each-host.md)
- [One budget for a site's heap](heap-budget.md)
- [Costs that grow with age](costs-that-grow-with-age.md)
- [Pauses of acknowledgements](acknowledgement-pauses.md)
- [A site that frees its own disk](full-site-disk.md)
- [The restart of a full site](restart-of-a-full-site.md)
- [A cold site](cold-site.md): slow acknowledgements before the code is compiled
- [Start-up time and memory of a node](process-start-up.md)

## A site's identity, clock and mirrors

- [One lifecycle for a site, and one owner for each log](site-lifecycle.md)
- [Copied directories and second processes](second-processes.md)
- [The time of an event](site-clocks.md)
- [What a mirrored site must know before it starts](mirror-start-rule.md)
- [Fencing when a mirror loses its disk](mirror-fencing.md)
- [How a mirror catches up](mirror-catch-up.md)
- [What a mirrored commit costs](mirror-commit-cost.md)

## Ingest and shipping

- [The HTTP and parsing path of ingest](ingest-http-path.md)
- [Keeping small requests fast beside large ones](small-requests.md)
- [Where a log line becomes a record](record-transport.md)
- [The cost of parsing records at the site](record-parser.md)
- [Lines that are valid, and still count wrongly](unusable-records.md)
- [Substrings, suffixes and networks](conditions-and-networks.md)
- [Retries of Vector, Fluent Bit and OTLP exporters](other-senders.md)
- [Counting a shipper's retried batch once](shipper-deduplication.md)
- [Where the shipper's state lives, and what it holds](shipper-state.md)
- [A shipper that holds what it cannot prove, and a site that holds the position](shipper-table.md)
- [What the edge pays for a log line](shipper-cost.md)
- [Following a log across rotations](log-rotation.md)
- [Attributing rotated files](shipper-attribution.md): names, wildcards and a model of several logs
- [Shipping a Kafka topic](kafka.md)

## Security

- [Named tokens](named-tokens.md)
- [Revoking a site](revocation.md)
- [Rotation without restarts](rotation.md): TLS certificates and tokens

## Simulators and checkers

- [Fault simulator](simulator.md)
- [Simulating the features together](simulating-combined-features.md)
- [Catching rare planted bugs without pinned seeds](seeds-of-planted-bugs.md)
- [Seeds 1,601 to 12,000 before release 0.5](seeds-of-0.5.md)
- [Fault tests on real processes and on separate machines](process-fault-tests.md)
- [Seeded streams with random access](workload-generator.md)
- [One answer checker, and what could not be one](one-answer-checker.md)
- [Checking every version of a large run](checking-at-scale.md)
- [WAN benchmark](wan-benchmark.md)
- [A WAN benchmark with several rankings on the traffic of load](wan-benchmark-rankings.md)
- [Frozen baselines](frozen-baselines.md): comparing against fixed figures of 0.4.0
- [Why one seed gave other bytes on JDK 25](results-on-two-jdks.md)

## Measurements

- [Figures of release 0.1](performance-of-0.1.md)
- [The figures of releases up to 0.4](performance-of-0.4.md)
- [The WAN cost of 0.4 and its baselines](wan-cost-of-0.4.svg): a chart
- [The edge against its rooflines](edge-rooflines.md)
- [What the fixes of 0.4 cost on the ingest path](ingest-cost-of-0.4.md)
- [The edge's cost in 0.5](edge-cost-of-0.5.md)
- [Three releases on the same traffic](three-releases.md)
- [The demo on two cores](demo-on-two-cores.md)
- [The runs at full scale](full-scale-run.md)
- [Six rankings on 400 real sites](six-rankings-at-scale.md)
- [The link scheduler on 400 real sites](scheduler-at-scale.md)
- [Release 0.3 at scale, through an upgrade and faults](upgrade-and-faults-at-scale.md)
- [The leader at 4,000 sites](leader-at-4000-sites.md)
- [The coordinator at 4,000 sites and at 100 rankings](coordinator-at-scale.md)
- [Where the time goes](where-the-time-goes.md): a profile of late answers on 400 sites
- [Routine events on real sites](routine-events.md)
- [Release 0.5 at the full load](release-at-full-load.md)

## Reviews and promise checks

- [Independent check of the promises](independent-promise-check.md)
- [The promise check of rankings, merges and datagrams](promise-check-of-rankings.md)
- [The promise check of release 0.3](promise-check-of-0.3.md)
- [The promise check of locators, copies and summaries](promise-check-of-0.5.md)
- [Design review of release 0.3](design-review-of-0.3.md)
- [Walking the deployment guide](deployment-walk.md)
- [Working an incident from the docs](incident-review.md)
- [Review of the tests that changed after 0.2.0](review-of-changed-tests.md)
- [Review of the tests that changed after 0.3.0](review-of-tests-changed-in-0.4.md)
- [Second review of the tests that changed for 0.4.0](second-review-of-tests-changed-in-0.4.md)
- [Third review of the tests that changed for 0.4.0](third-review-of-tests-changed-in-0.4.md)
- [Tests that 0.5 changed](review-of-tests-changed-in-0.5.md)
- [Tests that 0.6 changed](review-of-tests-changed-in-0.6.md)

## Bugs

Each file has one cause. The [known issues](../docs/known-issues.md) say which are still open.

### Plans and the limit on entries

- [Counts stayed ranges in a cluster at rest](bugs/counts-stayed-ranges-at-rest.md)
- [The default limit on entries did not fit the heap](bugs/default-entry-limit-exceeds-heap.md)
- [Tracked entries exceed `--max-tracked-entries`](bugs/entries-exceed-their-limit.md)
- [The handles of a certificate overflow](bugs/entry-handles-overflow.md)
- [The strict entry limit let merged and lost sites block every ranking](bugs/entry-limit-starves-reachable-sites.md)
- [Sites hold their cuts after the planner has stopped](bugs/held-cut-outlasts-the-planner.md)
- [Rankings with a large k exhausted a coordinator's heap](bugs/large-k-exhausts-coordinator-heap.md)
- [Idle sites got a plan in every tick near the limit on entries](bugs/plans-alternated-at-rest.md)
- [Stale sites in a later period blocked a calendar ranking](bugs/sites-in-a-later-period-block-the-ranking.md)
- [A ranking is blocked again seconds after a burst on a slow link](bugs/ranking-blocked-again-after-burst.md)
- [A ranking says `resolving` at the end of a block at the limit on entries](bugs/resolving-ends-a-block-at-the-limit.md)
- [Resolution rounds repeated without end while no site had events](bugs/rounds-repeat-at-rest.md)
- [A limit without room for each ranking restarted a session for ever](bugs/share-of-no-entries-restarts-sessions.md)
- [Spills kept rankings blocked under a small memory limit](bugs/spills-block-skewed-rankings.md)
- [A ranking at rest stayed at `state_limit` although its proof fitted](bugs/state-limit-at-rest.md)
- [A full watch list blocks a ranking for good](bugs/watch-list-fills-the-capacity.md)
- [A tie at rank k took one round for each tied key](bugs/tied-locators-took-a-round-each.md)

### Links and sessions

- [A relayed site stayed silent for minutes after a fault](bugs/closed-relay-doubles-timeout.md)
- [The JVM crashed while it compiled the coding of reports](bugs/compiler-crash-in-report-coding.md)
- [Count queries with long keys blocked the rankings](bugs/count-queries-delayed-plans.md)
- [A dead link's old hello took the session, and the site never got another](bugs/dead-waiting-link-takes-session.md)
- [A silently dropped TCP connection made answers late while datagrams passed](bugs/dropped-connection-delays-answers.md)
- [Each dead link made a site probe all others again](bugs/ended-links-repeat-probes.md)
- [Late answers and 503 under CPU overload](bugs/late-answers-under-cpu-overload.md)
- [A site is late when it loses only the leader, or learns late of a failover](bugs/late-detection-of-a-lost-leader.md)
- [A transfer of over 10 s ended its session, again and again](bugs/long-transfers-ended-sessions.md)
- [A site stayed on a paused relay](bugs/paused-relay.md)
- [A site was late for 11 s after UDP had worked for a moment](bugs/slow-fallback-when-udp-ends-at-once.md)
- [A bulk report that waited at the leader could end its session](bugs/waiting-bulk-report-lost-key-names.md)
- [A site gave up a working relay 10 s after one late report](bugs/working-relay-given-up.md)
- [Lost datagrams were requested too rarely, or repeated too often](bugs/datagram-repairs-too-rare-or-too-many.md)
- [One site froze the current view of all others](bugs/one-site-held-all-cuts.md)
- [A slow tick sent one message for each ranking](bugs/slow-tick-sends-a-frame-for-each-ranking.md)

### Raft and replicas

- [The check of idle connections aborted a slow snapshot](bugs/channel-check-aborts-slow-snapshot.md)
- [Idle connections to the Raft port ended the leader](bugs/commit-mark-needs-a-descriptor.md)
- [A new replica did not start after its peer list was corrected](bugs/corrected-peer-list-stops-replica.md)
- [One dropped Raft connection ended a follower](bugs/dead-append-connection-ends-follower.md)
- [A leader kept its dead connections to a follower that was behind its snapshot](bugs/dead-connection-behind-snapshot.md)
- [A replica without a majority keeps a deleted ranking's keys](bugs/deleted-keys-remain-without-majority.md)
- [A leader could exit when it was deposed](bugs/deposed-leader-exits.md)
- [An empty or deleted Raft segment passed the commit mark](bugs/empty-raft-segment-passes-commit-mark.md)
- [An upgrade on a full disk left a replica that never started again](bugs/failed-first-write-leaves-empty-file.md)
- [A failed sync left a hole in the Raft log](bugs/failed-sync-of-the-raft-log.md)
- [A failed write empties `raft-meta`, and the replica does not start again](bugs/failed-write-empties-raft-meta.md)
- [A coordinator could exit when it took its first snapshot](bugs/first-snapshot-ends-coordinator.md)
- [A follower that could not call the leader was ready](bugs/follower-ready-without-reads.md)
- [Dropped idle connections between replicas prevented an election](bugs/idle-raft-connections.md)
- [No leader after an interrupted addition of a replica](bugs/interrupted-addition-elects-no-leader.md)
- [A leader whose large packets were dropped kept leading](bugs/leader-behind-mtu-black-hole.md)
- [A leader whose site port was blocked kept leading](bugs/leader-without-site-port.md)
- [A linked directory failed the start on an older JDK](bugs/linked-directory-fails-on-older-jdk.md)
- [A coordinator whose `raft` directory is a link was refused](bugs/linked-raft-directory-is-refused.md)
- [A replica that was being added exited with "Expected authority at index 2"](bugs/new-replica-exits-on-unknown-leader.md)
- [A disk quota ended a coordinator](bugs/quota-ends-coordinator.md)
- [Copies of a slow append ended a follower](bugs/repeated-appends-end-follower.md)
- [`replicas set` reported success for a new address](bugs/replica-address-change-ignored.md)
- [Two replicas of three have no majority after a restart](bugs/restart-while-a-replica-is-down.md)
- [A restored majority loses commits](bugs/restored-coordinator-loses-commits.md)
- [A replica restored to a group of one elected itself](bugs/restored-replica-leads-alone.md)
- [A replica did not catch up within 45 s after a burst](bugs/slow-rejoin-after-burst.md)
- [A burst on slow links between replicas caused endless elections](bugs/slow-replica-links-cause-elections.md)
- [A follower exited during a slow snapshot transfer](bugs/slow-snapshot-ends-follower.md)
- [A replica stopped applying entries after two snapshots in a row](bugs/snapshot-during-a-load.md)
- [A stalled disk at the leader stopped all replicas](bugs/stalled-leader-disk.md)
- [Damage to a committed Raft entry was taken for a torn write](bugs/zeroed-sector-truncates-raft-log.md)
- [After a forced recovery, a returning replica served another state](bugs/forced-recovery-repeated-a-term.md)
- [A coordinator could not start from its own snapshot](bugs/snapshot-exceeds-the-heap-at-a-start.md)
- [No leader is elected with the vote of an emptied replica](bugs/vote-of-an-empty-disk-is-ignored.md)

### Merges, resets and rebuilds

- [A starting site acknowledged events that were never counted](bugs/acknowledgement-before-the-start-is-confirmed.md)
- [`awaited_sites` omitted a site that was reset in a rebuild](bugs/awaited-sites-omit-reset-site.md)
- [The current view was `blocked` during a rebuild](bugs/current-view-blocked-in-rebuild.md)
- [In a rebuild, a site with an empty log acknowledged events before the cluster had its rankings](bugs/empty-log-acknowledges-before-the-catalog.md)
- [Only one of two directories of a site is ever counted](bugs/forked-events-are-never-counted.md)
- [A receiver that was lost during a merge had to be reset](bugs/interrupted-merge-binds-lost-receiver.md)
- [An interrupted merge stays bound to a receiver that was merged itself](bugs/interrupted-merge-binds-merged-receiver.md)
- [A site that lost its labels deleted a ranking's counts](bugs/label-change-drops-unreported-events.md)
- [A site that loses its label blocked a regional ranking with exact counts](bugs/label-loss-blocks-exact-ranking.md)
- [A merge hid event times that were too early](bugs/merge-hides-times-of-a-slow-clock.md)
- [The coordinator knew a merge only from its receiver's certificates](bugs/merge-is-not-registered.md)
- [A ranking did not publish the retirement of its only site](bugs/merge-retirement-is-not-published.md)
- [A local cluster could not reopen after a merge, and a merge could read a half-installed copy](bugs/merged-directory-at-start.md)
- [A merged site acknowledged events in a rebuild](bugs/merged-site-acknowledges-in-rebuild.md)
- [Merged sites counted against a rebuild's majority](bugs/merged-sites-prevent-rebuild-quorum.md)
- [A log that was nested in a receiver's directory could go to two sites](bugs/nested-logs-are-merged-twice.md)
- [A receiver that a rebuild's roster omitted kept its merges for good](bugs/omitted-receiver-cannot-be-given-up.md)
- [A site's own ranking counted merged sites without naming them](bugs/own-ranking-hid-merged-sites.md)
- [Versions of `/reachable` went back after a second rebuild](bugs/partial-answer-version-falls-after-rebuild.md)
- [After a rebuild, a complete final answer lists a merged site as missing](bugs/rebuild-excludes-merged-site.md)
- [A rebuild lowered a merged site's watermark within its generation](bugs/rebuild-lowers-watermark-of-merged-site.md)
- [A rebuild lowered a retired site's watermark within its generation](bugs/rebuild-lowers-watermark-of-retired-site.md)
- [A rebuild undoes the retirement of a merged site that was given up](bugs/rebuild-reactivates-given-up-merged-site.md)
- [A rebuild left a merged site active](bugs/rebuild-reactivates-merged-site.md)
- [`merge` made a wrong directory private](bugs/refused-merge-changes-directory-mode.md)
- [Merges that moved nothing used up a site's 999 attempts](bugs/refused-merges-use-up-attempts.md)
- [Replacing a mirrored site marked it `forked`](bugs/replaced-site-is-marked-forked.md)
- [A reset dropped a site's reported events, and no answer said so](bugs/reset-drops-reported-events.md)
- [A restore forgot what a reset had done with the lost log](bugs/restore-forgets-the-outcome-of-a-reset.md)
- [The manual told operators to delete the only other copy of merged events](bugs/restored-receiver-drops-merged-events.md)
- [A process acknowledged events before the coordinator had recorded it](bugs/start-is-not-committed.md)
- [A directory whose log no site had could not be merged](bugs/unregistered-log-cannot-be-merged.md)
- [A lost disk or a recent backup loses unreported events](bugs/unreported-events-of-a-restored-backup.md)
- [The upgrade lists a site that release 0.3 had merged as missing from the open periods](bugs/upgrade-excludes-merged-site.md)
- [A whole period was flagged for wrong times that ended before it](bugs/window-degraded-after-merge.md)
- [Three forks had no flag](bugs/forks-without-a-flag.md)
- [A merge hid the gap of a site that had never adopted a ranking](bugs/merge-hides-an-adoption-gap.md)
- [One site's hello changed a healthy cluster](bugs/one-hello-changes-a-healthy-cluster.md)
- [A restore guessed which commands had followed the backup](bugs/restore-guesses-the-lost-commands.md)
- [`sites list` and `/readyz` failed while a restored cluster waited for one site](bugs/sites-list-waits-for-a-recovery.md)
- [Two reads did not come from the confirmed state](bugs/views-outlive-the-confirmed-state.md)

### Clocks and staleness

- [`/count` gave old counts with `stale: false`](bugs/count-of-a-held-cut-looks-fresh.md)
- [`lag_ms` stopped growing while an answer did not change](bugs/lag-stopped-growing.md)
- [A late schedule confirmed a slow clock](bugs/late-schedule-confirms-a-slow-clock.md)
- [A ranking kept obsolete time zone rules](bugs/obsolete-time-zone-rules.md)
- [A running site kept the old rules of a time zone](bugs/running-site-keeps-old-zone-rules.md)
- [A site stayed flagged for up to 4.5 s after a pause](bugs/site-flagged-after-its-pause.md)
- [The stale flag could be late when a site's clock gained](bugs/stale-flag-was-late-under-drift.md)
- [Wrong event times lost their flag when their process ended](bugs/unconfirmed-times-of-an-ended-process.md)
- [A window without a reporting site kept its events for ever](bugs/unreported-window-never-expires.md)
- [A creation took the time of a leader whose clock was behind](bugs/creation-under-a-slow-leader.md)
- [After a coordinator outage, no time to live ended for an hour](bugs/outage-suspends-time-to-live.md)
- [A site deleted and expired by times that it had not checked](bugs/site-deletes-by-an-unchecked-clock.md)

### Final answers and history

- [History queries queued without a bound](bugs/abandoned-history-queries.md)
- [Late adoptions were flagged falsely, or not at all](bugs/adoption-gaps-were-misjudged.md)
- [Many periods that closed at once made healthy sites unreachable](bugs/closing-periods-make-sites-unreachable.md)
- [An expired final answer was replaced by a view that was not final](bugs/expired-final-answer-turns-non-final.md)
- [A failed write of the history changed a final answer](bugs/failed-write-changes-final-answer.md)
- [A fast clock during the grace closed a period early](bugs/fast-clock-in-grace-closes-period.md)
- [A final answer had the scope `all` without a retired site's events](bugs/final-answer-hides-retired-site.md)
- [A final answer omitted a sender's backlog without a flag](bugs/final-answer-omits-a-backlog.md)
- [A final answer was `live` without the events of a site whose clock was ahead](bugs/final-answer-with-an-unconfirmed-clock.md)
- [The CSV of a ranking's first period claimed the whole period](bugs/final-csv-claims-whole-period.md)
- [A replica copied a minute's answers before its peer had written them](bugs/history-copy-precedes-peer-write.md)
- [Replacing the replicas lost the history](bugs/history-lost-when-replicas-change.md)
- [A query just after a boundary got the minute or the period before](bugs/history-query-ahead-of-the-log.md)
- [After an election, a minute's stored answer was an older one](bugs/history-sample-predates-failover.md)
- [An hour of history above 15 MB was never copied](bugs/large-history-file-never-copied.md)
- [A site that adopted a ranking late was taken as complete](bugs/late-adoption-is-not-flagged.md)
- [A longer grace did not reach a waiting period](bugs/longer-grace-ignored-by-waiting-period.md)
- [A merge hid that a site had closed a period by a shorter grace](bugs/merge-hides-short-grace.md)
- [During a rebuild, an open period claimed that it would never be final](bugs/open-period-never-final-in-rebuild.md)
- [A period went on with a proof that a lost site blocked](bugs/period-awaits-a-blocked-proof.md)
- [A period waited for a site that had reported it](bugs/period-awaits-site-that-has-reported.md)
- [A period closed without copies after a site had returned](bugs/period-closed-without-copies.md)
- [A final answer omitted a merged site, or gave it too high a watermark](bugs/period-closes-without-merged-site.md)
- [A period got no final answer](bugs/period-gets-no-final-answer.md)
- [A sparse ranking by weight was blocked at the start of each period](bugs/period-start-took-three-rounds.md)
- [A change of k discarded the reports of a waiting period](bugs/ranking-change-drops-reported-period.md)
- [A rebuild deleted the restored history of rankings that it had not recovered yet](bugs/rebuild-deletes-restored-history.md)
- [A rebuild dropped a retired site from regional rankings](bugs/rebuild-omits-retired-site-from-regional-period.md)
- [Retiring a lost receiver closed a period without the merged site](bugs/receiver-retired-before-reset-closes-period.md)
- [A replica without site links never got the restored final answers](bugs/replica-without-site-links-misses-final-answers.md)
- [A reset during a rebuild deleted the counts of every open period](bugs/reset-in-rebuild-drops-open-periods.md)
- [A restore of the coordinators hid final answers for an hour](bugs/restore-hides-final-answers-for-an-hour.md)
- [A replica that installed a snapshot stored another final answer](bugs/snapshot-gives-a-second-final-answer.md)
- [One late record removed the whole backfill from a final answer](bugs/late-record-ends-a-final-backfill.md)
- [A site forgot a stopped shipper, and a final answer lacked its lines without a flag](bugs/site-forgets-a-stopped-shipper.md)

### Queries and backfill

- [A backfill lacked a retired site, and did not say so](bugs/backfill-hid-a-retired-site.md)
- [An answer in the middle of a backfill understated its gap](bugs/backfill-understated-a-gap.md)
- [A slow clock moved an earlier retirement back, and a backfill hid the site](bugs/slow-clock-redated-a-retirement.md)
- [A query lacked records that were dated ahead, without a gap](bugs/lost-records-dated-ahead.md)
- [The purge of the Raft log could delete its new segment](bugs/purge-deletes-new-raft-segment.md)
- [A purge left the queries in each site's log](bugs/purge-left-queries-in-the-log.md)
- [Five answers judged a site's earlier events by its present state](bugs/answers-omit-a-sites-earlier-events.md)
- [A query omitted wrongly dated records, and was `live`](bugs/query-hides-mistimed-records.md)
- [Spills starved a backfill, and with it a period's final answer](bugs/spills-starved-a-backfill.md)

### A site's disk and memory

- [An all-time ranking's keys grow a site's disk without bound](bugs/all-time-keys-grow-disk.md)
- [Damage to a site's last acknowledged frame was cut off as a torn write](bugs/damaged-last-frame-is-cut-off.md)
- [A deleted ranking's keys stayed on a site's disk](bugs/deleted-keys-outlast-a-kill.md)
- [A failed sync left a hole in the log](bugs/failed-sync-leaves-hole-in-log.md)
- [A flood of single-use keys took a site past its memory limit](bugs/flood-exceeds-site-memory.md)
- [A site ran out of memory in a nearly empty heap](bugs/out-of-memory-in-an-empty-heap.md)
- [A start on a full copy-on-write disk failed, and a deleted reserve ended the site](bugs/recovery-on-a-full-disk.md)
- [A batch that did not fit the disk blocked all later ones](bugs/refused-batch-blocks-later-batches.md)
- [A refused batch filled the disk with its keys](bugs/refused-batch-fills-disk.md)
- [Windows filled the disk while a site reached no coordinator](bugs/windows-do-not-expire-without-a-leader.md)
- [Recent certificates exhausted a site's heap, also at each restart](bugs/certificate-history-exhausts-the-heap.md)
- [Windows with many panes exhausted a site's heap](bugs/many-panes-exhaust-the-heap.md)
- [The retained fields of one batch exhausted the heap](bugs/retained-fields-exhaust-the-heap.md)

### Mirrors

- [A full mirror stayed full after its keys had expired](bugs/expired-window-keeps-mirror-full.md)
- [A full copy replaced a mirror's intact run with a damaged one](bugs/full-copy-spreads-damaged-run.md)
- [A full mirror never freed its disk](bugs/full-mirror-frees-nothing.md)
- [One permitted batch stopped a mirrored site for good](bugs/large-frame-stops-mirrored-site.md)
- [A mirror that fills beside a second one stays full](bugs/mirror-beside-another-stays-full.md)
- [A mirror that caught up passed its site's memory limit](bugs/mirror-exceeds-site-memory.md)
- [A batch that was never written got `outcome_unknown`](bugs/outcome-unknown-for-unsaved-batch.md)
- [A site that restarts while a mirror is down refuses events](bugs/restart-waits-for-every-mirror.md)
- [A restored mirror let a replaced site acknowledge again](bugs/restored-mirror-unfences-replaced-site.md)
- [A mirror with 86% of its disk free confirmed nothing](bugs/waiting-spill-stops-mirror-with-space.md)

### Ingest and clients

- [The example senders lost lines at a rotation or in an outage](bugs/example-senders-lose-lines.md)
- [A failed producer threw `IllegalArgumentException` from try-with-resources](bugs/producer-close-hides-failure.md)
- [`RecordProducer` reported rejected records as saved](bugs/producer-counts-rejected-records-as-saved.md)
- [A valid key with NULs ended a `Producer`](bugs/producer-key-resembles-utf-16.md)
- [A rejected record's offset was stored as counted](bugs/rejected-offset-is-marked-counted.md)
- [The reply called a batch counted that a ranking at its limit had left out](bugs/reply-hides-ranking-at-its-limit.md)
- [The retry of a saved batch got 400](bugs/retry-of-saved-batch-is-rejected.md)
- [Sources whose names differ only in invalid UTF-8 shared their offsets](bugs/source-names-collide.md)
- [A starting site answered valid records with 400](bugs/starting-site-rejects-valid-records.md)
- [Vector, Fluent Bit and OTLP exporters drop or repeat batches](bugs/third-party-senders-drop-or-repeat-batches.md)
- [A request that timed out was never retried](bugs/timed-out-request-not-retried.md)
- [A response that ended early was not retried](bugs/truncated-response-not-retried.md)
- [A full batch never arrived over a slow link](bugs/upload-stalls-on-slow-link.md)
- [`dedup=body` forgot recent bodies when other senders filled the table](bugs/bodies-were-forgotten-on-disk.md)
- [A late offset walked and held every newer page of its source](bugs/offset-pages-were-a-linked-list.md)
- [An OTLP retry counted twice although its records had distinct times in nanoseconds](bugs/otlp-retry-with-fine-event-times.md)

### Parsing records

- [A word of the next variable became part of `$uri`](bugs/content-type-joins-uri.md)
- [A rotation lost a table's header, and made the tail of a split line a key](bugs/context-lost-at-rotation.md)
- [A corrected `--header` was ignored until the next rotation](bugs/corrected-header-is-ignored.md)
- [A CSV row of column names is read as a header](bugs/csv-row-is-read-as-header.md)
- [`status=404` did not match `404.0`](bugs/equality-of-numbers-as-text.md)
- [The first row after `copytruncate` could become the CSV header](bugs/first-row-replaces-csv-header.md)
- [The format check misjudges lines with two addresses](bugs/format-check-misjudges-two-addresses.md)
- [Joined lines were lost, reordered CSV columns misread, and valid lines rejected](bugs/joined-lines-and-reordered-columns.md)
- [One JSON element beyond a limit failed its batch](bugs/json-limit-fails-batch.md)
- [Many short JSON lines with syntax errors stopped `ship` at every start](bugs/json-syntax-errors-stop-follower.md)
- [A condition with a list or a network matched nothing](bugs/list-condition-matches-nothing.md)
- [Values of a log line took each other's columns](bugs/log-values-in-wrong-columns.md)
- [OTLP in protobuf spelled the number 404 as `404.0`](bugs/otlp-double-has-two-spellings.md)
- [With `format`, OTLP ignored a log record's time](bugs/otlp-record-time-ignored.md)
- [One invalid string failed a whole OTLP request](bugs/otlp-string-fails-batch.md)
- [OTLP with other field names got 200 and counted nothing](bugs/otlp-unknown-structure-counts-nothing.md)
- [Placeholders and composed URLs counted as clients, targets and hosts](bugs/placeholders-count-as-values.md)
- [Ambiguous lines were read one way without a message](bugs/shipper-misread-first-lines.md)
- [The offset `+0100` of a syslog header was ignored](bugs/syslog-offset-without-colon.md)
- [Stricter parsers misread or rejected valid lines](bugs/valid-lines-misread-by-stricter-parsers.md)
- [Ports, prefixes and proxies became the client, and CloudFront's distribution the host](bugs/wrong-client-and-host.md)

### The shipper

- [Dated files from before the first run are shipped after a plain `cp` restores them](bugs/copied-back-dated-files.md)
- [A link to the current dated file in another directory lost whole files](bugs/dated-link-targets-were-skipped.md)
- [A link to `access-DATE.log` lost lines when it moved during an outage](bugs/dated-target-with-extension.md)
- [A follower exited when its directory was deleted](bugs/deleted-directory-stops-reading.md)
- [Targets of a directory link were skipped, or counted again](bugs/directory-link-targets-skipped.md)
- [An edited or diverged copy of a generation counted twice](bugs/edited-copies-count-twice.md)
- [A dated file that was edited with a backup counted twice](bugs/edited-dated-file-with-backup.md)
- [An empty generation made a restored old file new](bugs/empty-generation-admits-old-file.md)
- [A first `ship --follow` lost the lines that were rotated while it waited for its site](bugs/first-follow-loses-lines-during-outage.md)
- [A follower counted copies of a generation, and left out generations by their names](bugs/follower-counts-copies-of-a-generation.md)
- [A follower repeated the new lines of a run with `--again`](bugs/follower-repeats-lines-of-again.md)
- [A follower stayed in the old directory after its link was moved](bugs/follower-stays-behind-moved-link.md)
- [Frequent `copytruncate` rotations stalled the follower](bugs/frequent-copytruncate-stalls-follower.md)
- [A command that names all of a link's targets stops at the first](bugs/glob-stops-at-previous-target.md)
- [An ordinary rotation of a CSV log could stop the follower](bugs/growing-live-file-looks-ambiguous.md)
- [A header saved the position of a run that had rejected every line](bugs/header-saves-rejected-position.md)
- [Health checks by address stopped a shipper with the packaged options](bugs/health-checks-stop-follower.md)
- [An incomplete archive lost up to 4 MiB of its readable lines](bugs/incomplete-archive-loses-readable-lines.md)
- [A Kafka partition counted twice after a reset of the site and of the group's offsets](bugs/kafka-offset-of-a-reset-site.md)
- [A dated link that appeared while the shipper was down lost all days but the last](bugs/late-dated-link-loses-days.md)
- [A directory link that moved while the follower waited for the site counted the backlog twice](bugs/link-move-during-a-blocked-poll.md)
- [A log that moved back with its directory link counted twice](bugs/link-rollback-counts-twice.md)
- [The rotations of a link's target were lost](bugs/link-target-rotations-lost.md)
- [A log beside a link's target counted twice](bugs/link-target-sibling-counts-twice.md)
- [Many archives stalled the follower at each rotation](bugs/many-archives-stall-follower.md)
- [Files from before the first run were shipped after their link was absent](bugs/missing-link-admits-old-files.md)
- [An unrelated archive with a non-ASCII name stopped the follower](bugs/non-ascii-archive-name-stops-follower.md)
- [A run without `--follow` counted shipped lines again](bugs/one-shot-counts-shipped-content-again.md)
- [The shipper counted an open file twice, and lost the size of a vanished one](bugs/open-file-is-trusted-by-its-inode.md)
- [A partial archive took the live cursor after an inode was reused](bugs/partial-archive-takes-the-live-cursor.md)
- [A follower reported a growing lag after its directory became a link](bugs/relinked-directory-lags.md)
- [A generation that repeats the previous one is skipped](bugs/repeated-generation-is-skipped.md)
- [A shipper that failed at each start reported no lag](bugs/restarting-shipper-looks-current.md)
- [A new rotated file waited for a change of the live file](bugs/rotated-file-waits-for-live-file.md)
- [Two paths to one log still count twice after a restart](bugs/second-name-counts-twice-after-restart.md)
- [Two followed names of one file counted each line twice](bugs/second-name-counts-twice.md)
- [The xz archive of a fully shipped log stopped the next start](bugs/shipped-xz-archive-stops-follower.md)
- [The shipper guessed at rotations, and lost or repeated lines silently](bugs/shipper-guessed-at-rotations.md)
- [A failed sync and a reboot left the shipper's state behind the site](bugs/shipper-state-after-failed-sync.md)
- [A follower shipped the random bytes of logrotate's `shred`, and the archive again](bugs/shredded-generation-is-shipped.md)
- [Separate logs that start with the same health checks were taken for copies](bugs/similar-logs-are-taken-for-copies.md)
- [Four ways lost a dated link's files without a message](bugs/skipped-targets-went-unreported.md)
- [An unacknowledged batch of a lost log counted twice without a warning](bugs/unacknowledged-batch-of-a-lost-log.md)
- [Unshipped lines vanished with their file](bugs/unshipped-lines-vanish-with-their-file.md)
- [xz archives were skipped with unshipped lines](bugs/unsupported-archives-were-misjudged.md)
- [A new URL made the follower forget a directory link's target](bugs/url-change-forgets-link-target.md)
- [A lost disk got only the last 12 s of its unreported Kafka records again](bugs/kafka-checkpoints-covered-12-seconds.md)
- [Periods closed as complete while Kafka records waited](bugs/kafka-lag-was-the-consumers-view.md)
- [Kafka records were skipped or counted twice, because a position was only an offset](bugs/kafka-position-was-only-an-offset.md)
- [A large Kafka record was dropped, and records of many invalid lines stopped the topic](bugs/kafka-record-was-taken-for-a-line.md)
- [Ordinary Kafka settings stopped `ship`, and commits could exceed a broker's limit](bugs/kafka-settings-and-commit-size.md)
- [The start of a Kafka topic changed with faults, because it was inferred](bugs/kafka-start-was-inferred.md)
- [After a power loss, `ship` sent a reset site lines that the cluster had kept](bugs/ship-checkpoints-were-not-synced.md)
- [One file of a pattern stopped `ship` for all](bugs/ship-checks-each-path-of-a-pattern.md)
- [`ship` compared a file once, and with a stale part of its table](bugs/ship-compares-with-a-stale-table.md)
- [`ship` counted the files of other logs](bugs/ship-counts-files-of-other-logs.md)
- [Two followers with one state directory miscounted](bugs/ship-followers-share-a-table.md)
- [`ship` guessed about an idle deleted file, an edited rotation and a header](bugs/ship-guessed-where-it-should-wait.md)
- [A stop dropped the lines that `ship` had taken from a pipe](bugs/ship-stop-drops-piped-lines.md)
- [`ship` took unknown content for empty or finished](bugs/ship-takes-unknown-content-for-empty.md)

### Security and abusive clients

- [Connections took the descriptors that a site needed for its files](bugs/connections-exhaust-descriptors.md)
- [Other websites could post over plain HTTP](bugs/cross-site-post-over-plain-http.md)
- [Every local user could read the data directories](bugs/data-directories-are-world-readable.md)
- [A gzip body of empty members leaked request memory](bugs/gzip-members-leak-request-memory.md)
- [Clients without a certificate could occupy a link port](bugs/handshakes-have-no-limit.md)
- [Short header fields exhausted a site's heap](bugs/header-fields-exhaust-heap.md)
- [A page that rebinds its DNS name could read the rankings](bugs/rebound-name-reads-without-token.md)
- [A shipper served its metrics to any host](bugs/shipper-metrics-need-no-token.md)
- [A coordinator answered any datagram](bugs/unauthenticated-datagram-gets-reply.md)

### Commands, monitoring and the dashboard

- [Two alerts were wrong while a site was down](bugs/alerts-are-wrong-while-a-site-is-down.md)
- [A local cluster could not be reopened after `default` was deleted](bugs/cluster-cannot-reopen-without-default.md)
- [Rankings that were created at once omitted later events](bugs/concurrent-creations-omit-events.md)
- [Of two concurrent changes of a ranking, one was lost](bugs/concurrent-ranking-changes-lose-an-update.md)
- [Values from a config file or the environment were altered](bugs/config-values-are-altered.md)
- [Two misleading messages at a coordinator's start](bugs/coordinator-start-messages-mislead.md)
- [The dashboard stated more than the answer did](bugs/dashboard-states-more-than-the-answer.md)
- [Different keys looked the same, and two could not be looked up](bugs/different-keys-look-the-same.md)
- [Two packaged alerts fired on a healthy cluster](bugs/false-alerts-on-a-healthy-cluster.md)
- [Admin commands failed over a slow link if they named several replicas](bugs/health-check-fails-on-slow-link.md)
- [The Kubernetes example did not mount a token that its site reads](bugs/kubernetes-site-lacks-its-token.md)
- [A listing that could not be written exited with 0](bugs/listing-ignores-write-error.md)
- [`sites list` and the site metrics read only one ranking](bugs/monitoring-reads-one-ranking.md)
- [Without a UTF-8 locale, non-ASCII arguments became U+FFFD](bugs/non-ascii-argument-in-c-locale.md)
- [Changing k reset the grace](bugs/omitted-option-changes-ranking.md)
- [An outage looked like a change of rank, and figures of different times stood together](bugs/outage-looks-like-a-change-of-rank.md)
- [A paused replica failed an admin command that named the others too](bugs/paused-replica-fails-admin-command.md)
- [One version had different rates on different replicas](bugs/rates-differ-within-one-version.md)
- [Raw UTF-8 in a query named another key](bugs/raw-utf8-query-counts-other-key.md)
- [Reopening a local cluster dropped its nodes' options, and with them counts](bugs/reopened-cluster-drops-node-options.md)
- [A repeated name in a config file dropped its first value](bugs/repeated-config-name-drops-value.md)
- [`rankings create` failed with 504 after its command was committed](bugs/slow-barrier-fails-ranking-creation.md)
- [A command that had timed out ran later](bugs/timed-out-delete-removes-new-ranking.md)
- [Five small faults in errors and messages](bugs/unclear-errors-for-unusual-input.md)
- [Exports, histories and alerts each decided alone what an answer lacks](bugs/exports-and-alerts-omit-what-an-answer-lacks.md)

### Tests and checks

- [The simulator took a site's return from a relay for a restart by the catalog](bugs/catalog-check-counts-return-from-relay.md)
- [Checks that were weaker than the promises](bugs/checks-hid-late-answers.md)
- [A test of suspended reading failed now and then](bugs/link-test-failed-now-and-then.md)
- [The test of a planted rollback depended on a rare seed](bugs/planted-rollback-test-depends-on-a-rare-seed.md)
- [The Prometheus test could kill the site before the shipper had sent its line](bugs/prometheus-test-races-with-shipper.md)
- [The simulator appended a batch with a time from before a clock correction](bugs/simulated-batch-kept-a-corrected-time.md)
- [The simulator's operator acted before the sites had returned from a rebuild](bugs/simulator-acts-before-sites-return.md)
- [Two checks of the simulator required more than the product promises](bugs/simulator-checks-assumed-too-much.md)
- [The simulator fails three of 500 seeds under clock steps and crashes](bugs/simulator-fails-under-clock-steps-and-crashes.md)
- [Two test processes took the same ports](bugs/test-processes-shared-ports.md)
