package io.edgetopk.coordinator.replication;

import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Suspends a leader whose disk completes no sync, because Ratis then commits nothing, while its heartbeats prevent an
 * election. {@link #checkProgress} has one caller; {@link #findStall} is thread-safe.
 */
final class LogSyncMonitor {
    /** Far above the duration of a sync on a busy disk. */
    private static final long SUSPEND_TIMEOUT_MS = 10_000;

    private static final Logger LOG = LoggerFactory.getLogger(LogSyncMonitor.class);

    private final StallTimer timer = new StallTimer();
    private volatile boolean isSuspended;

    /** Returns why the replica must not write, or empty. */
    Optional<String> findStall() {
        return isSuspended
                ? Optional.of("has a stalled disk: no sync of its log has completed for " + SUSPEND_TIMEOUT_MS + " ms")
                : Optional.empty();
    }

    /**
     * Throws {@link IllegalStateException} if a suspension lasts until {@link ProgressWatchdog#STALL_TIMEOUT_MS}.
     *
     * @param canStepDown whether this replica leads a group with other members
     */
    void checkProgress(long flushIndex, long lastIndex, boolean canStepDown, long nowMs) {
        long stalledMs = timer.measureStallMs(flushIndex, canStepDown || isSuspended ? lastIndex : -1, nowMs);
        if (stalledMs >= ProgressWatchdog.STALL_TIMEOUT_MS) {
            throw new IllegalStateException("the log has stayed at flushIndex=" + flushIndex + " for " + stalledMs
                    + " ms while it ends at " + lastIndex + ": check the disk of the data directory");
        }
        if (isSuspended != stalledMs >= SUSPEND_TIMEOUT_MS) {
            isSuspended = !isSuspended;
            findStall()
                    .ifPresentOrElse(
                            reason -> LOG.error("This replica {}", reason),
                            () -> LOG.info("This replica resumes: its log is synced up to index {}", flushIndex));
        }
    }
}
