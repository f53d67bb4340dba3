# The start of a Kafka topic changed with faults, because it was inferred

**Found by** a model testing 0.5.0, with a real broker. The last row was a known issue.

| Trigger | Symptom |
|---|---|
| The first `--from-end` waits for its site | The 2,000 records of that time were skipped |
| The first `--from-end` is killed | The next run counted 2,990 of 3,000 old records |
| The topic is created again under `--from-end` | Its 1,000 records were skipped |
| The group's offsets are reset, and later the site with `--discard` | The 1,000 records before the first reset were not sent again |
| Retention deletes records of a partition at offset 0 | No warning. At any offset, no answer was flagged |
| A site is reset while its group has no offsets | The retained records counted twice |

**Cause.** An empty stream, an absent commit or offset 0 was taken for a first run.

**Fix.** `ship` reads the ends before it waits for the site, commits them for all partitions, and marks the topic's name at the site. The site also keeps each partition's floor.
Deleted records set a flag in the commit before the stream passes them. A topic that a lost log can have had is held until an operator sets the group's offsets.

**A wrong guess.** The start was to be committed before joining the group. A site's topics share one group, and Kafka refuses a commit from outside while it has members.

**A regression of the first fix.** I took `kept_logs` for the site's own lost logs, as its comment said. It lists those of all sites, so one retired site would have held every new topic in the cluster.
The site now states `kept_before_ms` if it was reset or has received a merge, and only a partition with an older record is held.

**What a model testing the fix found.**

| Symptom | Change |
|---|---|
| After the upgrade, an idle partition that retention had emptied was a gap. Release 0.5 passed neither markers nor offsets before its first record | Offsets after a position of 0.5 give only a warning, once |
| A rejected last record became a gap when retention deleted it | The commit has the offset up to which all lines were rejected. Moving the stream instead would keep a corrected format from counting them |
| A partition whose offset had expired alone was taken for an added one, and counted twice after a reset | After a reset, every partition without a commit is held if its records are old enough |
| Retention ended a hold without a flag | The hold records the partition's first offset |
| Retention in a partition that was added while `ship` was stopped gave no flag | A start at the oldest record is committed too, so a partition without a commit is known to be newer, and starts at 0 |

**Still open.** Seed 210 of the model restored a backup, and lost that disk before one partition had noticed. Its checkpoints then describe watermarks that other batches have reused, and its rolled-back
records are skipped. That needs the streams' offsets in the reports. Also, a partition without a leader at the first `--from-end` starts at its end when `ship` first reaches it. The model excuses exactly those keys, and `KafkaShipperTest.knownBugLogThatIsRestored*` shows it.

**Cost.** Opening a partition waits for one commit, and in a new log for two synced requests. A topic that is really new is held too, if it has records from before that time:
the two histories look equal. Without `--from-end` that used to count, with a warning.

**Test.** `KafkaShipperTest`, `KafkaModelTest`, `ShipKafkaIT.holdsOnlyATopicThatTheSitesOwnLostLogCanHave`.
