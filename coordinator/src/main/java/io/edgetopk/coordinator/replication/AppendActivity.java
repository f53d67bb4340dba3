package io.edgetopk.coordinator.replication;

import java.util.HashMap;
import java.util.Map;

/** Distinguishes a dead connection to a peer from one whose calls wait behind a slow append or snapshot. Thread-safe. */
final class AppendActivity {
    /** Longer than a few TCP retransmissions on a congested link. */
    static final long IDLE_TIMEOUT_MS = 10_000;

    /** Ratis has cancelled the transfer after 24 s, so a renewal loses nothing. The follower would exit after 60 s. */
    static final long SNAPSHOT_IDLE_TIMEOUT_MS = 30_000;

    private final Map<String, ReplicaReport> previousReports = new HashMap<>();
    private final Map<String, Long> lastActivityMs = new HashMap<>();

    /** A peer that reports no {@code receivedAppendBytes} may be receiving a large append at any time. */
    synchronized void recordReport(ReplicaReport report, long nowMs) {
        ReplicaReport previous = previousReports.put(report.id(), report);
        Long receivedBytes = report.receivedAppendBytes();
        if (previous == null
                || receivedBytes == null
                || !receivedBytes.equals(previous.receivedAppendBytes())
                || !report.lastEntry().equals(previous.lastEntry())) {
            recordActivity(report.id(), nowMs);
        }
    }

    synchronized void recordActivity(String id, long nowMs) {
        lastActivityMs.put(id, nowMs);
    }

    boolean isIdle(String id, long nowMs) {
        return measureIdleMs(id, nowMs) >= IDLE_TIMEOUT_MS;
    }

    boolean isSnapshotIdle(String id, long nowMs) {
        return measureIdleMs(id, nowMs) >= SNAPSHOT_IDLE_TIMEOUT_MS;
    }

    private synchronized long measureIdleMs(String id, long nowMs) {
        return nowMs - lastActivityMs.getOrDefault(id, nowMs);
    }
}
