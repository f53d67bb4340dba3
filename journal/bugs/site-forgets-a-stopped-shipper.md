# A site forgot a stopped shipper, and a final answer lacked its lines without a flag

Found by a model testing 0.5.0, in two ways. A site rebuilt itself from its mirror while its shipper was stopped, and the period closed as `live` with 10 of 510 lines. A shipper
first reported to a site with a full disk, and the next restart forgot it: 100 of 1,000 lines.

**Cause.** What keeps a period open was less durable than an event. `SenderMonitor` kept one unsynced file for each sender beside the log, which mirrors do not copy. A failed write
was only logged, the report got 200, and no later report repaired it.

**Fix.** A sender's addition and removal are log records, and snapshots have the senders. A report of a sender that the log lacks succeeds only after its commit, with the mirrors'.
The site also retries unsaved changes once a second. The first start imports `DATA_DIR/senders`, and deletes it once the log has its content.

**Options that lost.** Syncing and retrying the files leaves the mirrors out. The deduplication table has no scan, and moves idle entries to disk. An empty batch as the commit reads the
event clock, and so would flag windows after a clock correction although no event was dated.

**Cost.** The site's format is 5, so mirrors are upgraded before their site. One commit for each followed log of a new shipper process. `/v1/senders` answers 503 until the log is
open, and a new sender gets 503 while the site refuses events.

**Merges.** The first fix left them out, on the guess that a sender which moves to the receiver reports there in time. A model testing the clients showed that it does not: the merge itself closed the
period, with 100 of 1,100 lines. A merge's commit now adds the senders to the receiver. That period is flagged rather than held, because the receiver has reported it already and the command waits for
its next report. A follower that moves to a third site must be deleted at the receiver, or lags there for a day. `MergeTest.receiverGetsTheSendersThatItLacks` and `IngestQueueTest` cover it.

**Tests.** `ReportingSendersTest`, `SenderMonitorTest.reportIsRefusedUntilTheLogHasItsSender` and `SiteServerTest.importsTheSenderFilesOfRelease5Once`. The simulator runs the production
`SenderMonitor`, and `--stop-senders` keeps each producer away after a restart of its site. That is an option, so that the pinned seeds keep their workload.
