package io.edgetopk.site;

import io.edgetopk.protocol.site.SiteTime;
import io.edgetopk.site.local.LocalRankings;
import io.edgetopk.site.storage.SiteStore;
import io.edgetopk.site.storage.StoreStatistics;
import java.util.concurrent.TimeUnit;

/**
 * The loop of the one thread that owns the store and the protocol. Each iteration runs the protocol, then saves the
 * batches that arrived during the previous sync as one group. Any exception ends the loop, and with it the process.
 */
final class SiteWriter {
    static final long MAINTENANCE_INTERVAL_MS = 1000;
    private static final long CAPACITY_POLL_INTERVAL_MS = 2;
    private static final long CLOCK_ORIGIN_NANOS = System.nanoTime();

    private final SiteStore store;
    private final Committer committer;
    private final IngestQueue queue;
    private final SiteProtocolDriver driver;
    private final WindowExpiry expiry;
    private final SenderSaver senderSaver;
    private final LocalRankings localRankings;
    private final WakeupSignal wakeup;
    private long nextMaintenanceMs;
    private long nextRetentionMs;
    private boolean hasAppendedStep;
    private volatile StoreStatistics statistics;
    private volatile boolean isStopping;

    SiteWriter(
            SiteStore store,
            Committer committer,
            IngestQueue queue,
            SiteProtocolDriver driver,
            WindowExpiry expiry,
            SenderSaver senderSaver,
            LocalRankings localRankings,
            WakeupSignal wakeup) {
        this.expiry = expiry;
        this.senderSaver = senderSaver;
        this.localRankings = localRankings;
        driver.setBuildListener(localRankings::handleBuilt);
        this.store = store;
        this.committer = committer;
        this.queue = queue;
        this.driver = driver;
        this.wakeup = wakeup;
        statistics = store.getStatistics();
        queue.raiseWatermark(store.getWatermark());
        queue.setClosingDelay(
                (graceMs, isBacklog) -> driver.getInputProgress().admitOldEvents(graceMs, isBacklog, getNowMs()));
    }

    /** Returns the monotonic clock of the protocol. */
    static long getNowMs() {
        return TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - CLOCK_ORIGIN_NANOS);
    }

    void runUntilStopped() throws InterruptedException {
        while (!isStopping) {
            if (queue.getNotReadyReason().isPresent()) {
                driver.getInputProgress().recordOutage(getNowMs());
            }
            committer.handlePendingEvents();
            driver.setReportsPaused(!committer.canReport());
            committer.takeConfirmationRequest().ifPresent(this::requestConfirmation);
            driver.handlePendingEvents();
            SiteTime time = driver.peekTime();
            expiry.advanceWindows(time, getNowMs());
            localRankings.runDueWork(store, time, !driver.usesCuts() && committer.canReport());
            queue.setProjections(store.getProjections());
            queue.setRefusal(driver.getIngestRefusal().or(committer::getRefusal));
            committer.getRefusal().ifPresent(reason -> queue.refuseWaiting(store, reason));
            if (committer.canAppend() && appendGroup()) {
                committer.commitGroup();
            }
            boolean hasCapacity = store.hasCapacity();
            if (getNowMs() >= nextMaintenanceMs || !hasCapacity) {
                maintainStore();
            }
            queue.setWriteRefusal(store.getWriteRefusal());
            if (!hasCapacity) {
                wakeup.awaitSignal(CAPACITY_POLL_INTERVAL_MS);
            } else if (queue.isEmpty() || !committer.canAppend()) {
                long nowMs = getNowMs();
                long deadlineMs = Math.min(driver.getNextDeadlineMs(nowMs), committer.getNextDeadlineMs());
                if (store.isBackfilling() && committer.canAppend()) {
                    deadlineMs = Math.min(deadlineMs, nowMs + (hasAppendedStep ? 0 : CAPACITY_POLL_INTERVAL_MS));
                }
                wakeup.awaitSignal(Math.min(nextMaintenanceMs, deadlineMs) - nowMs);
            }
        }
    }

    /** Makes the loop return after the current group. Thread-safe, like the getter below. */
    void requestStop() {
        isStopping = true;
        wakeup.sendSignal();
    }

    /** Returns the store's statistics, at most a second old. */
    StoreStatistics getStatistics() {
        return statistics;
    }

    /** Returns true if the group needs a commit. No two steps of a backfill follow each other while a batch waits. */
    private boolean appendGroup() {
        boolean isBatchNext = hasAppendedStep && !queue.isEmpty();
        hasAppendedStep =
                !isBatchNext && queue.isAccepting() && store.appendBackfillStep(() -> !queue.isEmpty(), () -> {});
        return hasAppendedStep || queue.appendGroup(store, driver::getEventTimeMs);
    }

    private void requestConfirmation(Runnable listener) {
        wakeup.sendSignal(); // The committer may have another request.
        driver.requestConfirmation(() -> {
            listener.run();
            wakeup.sendSignal();
        });
    }

    private void maintainStore() {
        store.maintain();
        if (getNowMs() >= nextRetentionMs) { // A store without capacity is maintained far more often.
            store.maintainRetainedRecords(driver.peekTime());
            senderSaver.saveChanges();
            nextRetentionMs = getNowMs() + MAINTENANCE_INTERVAL_MS;
        }
        statistics = store.getStatistics();
        nextMaintenanceMs = getNowMs() + MAINTENANCE_INTERVAL_MS;
    }
}
