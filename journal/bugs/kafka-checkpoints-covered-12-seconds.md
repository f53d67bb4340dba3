# A lost disk got only the last 12 s of its unreported Kafka records again

**Found by** a model; it was a known issue of 0.5.0. After 45 s without a coordinator, a real broker and a reset, 4,180 of 14,330 records were sent again; now 14,390 of 14,390.

**Cause.** A partition kept its last 60 checkpoints, five a second. The one that a reset needs is that of the site's last report, however long ago.

**Fix.** The acknowledgement of a stream's batch has `cut_watermark`, the latest watermark that the site has begun to report. Checkpoints beyond it are replaced by the next one. So a partition keeps one for each
report, now up to 120, and none while the site has no leader.

**A wrong guess.** I took any outage to stop the site's cuts, and meant to poll the value every 2 s. With its only coordinator paused, a site kept its link and sent about one message a second for the 70 s that I watched.
So the value is in each acknowledgement, and the number of checkpoints has doubled. A link that drops packets was not measured.

The first version left out the checkpoints of large records, so a model lost 10 of 70 such records. They now follow the same rule.

**Cost.** One optional field. A busy partition's commit has up to 120 checkpoints. A site of 0.5 omits the field, and its checkpoints then cover 24 s.

**Still open.** More than 120 reports that no leader has accepted. The rest is then a gap, which flags the answers. The site would have to learn which report is committed, and a stable leader sends it nothing.

**Test.** `KafkaShipperTest.lostLogGetsEveryRecordOfAnOutageOfAnyLength`, `StreamPositionTest.cutWatermark*`, `KafkaModelTest`.
