package io.edgetopk.coordinator.replication;

import java.util.concurrent.TimeUnit;

/**
 * Decides when a replica takes a snapshot: when a restart would spend too long on replaying the log, or the log takes too
 * much of the disk. Both limits grow with the state, so that snapshots stay a small part of the work.
 */
final class SnapshotSchedule {
    /** What Ratis stores and caches for an entry beside its payload, with the commit marker that follows it. */
    private static final int ENTRY_OVERHEAD_BYTES = 512;

    /** The replay of a small state. It takes several times longer in a new JVM. */
    private static final long MIN_REPLAY_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    /** The replay of a large state, which uses all cores, may take this many times as long as its snapshot, which uses one. */
    private static final int REPLAY_PER_SNAPSHOT_TIME = 4;

    private final long thresholdBytes;
    private volatile SnapshotStore.Cost lastCost = new SnapshotStore.Cost(0, 0);
    private long logBytes;
    private long replayNanos;

    /** See {@link ReplicaSettings#snapshotThresholdBytes()}. */
    SnapshotSchedule(long thresholdBytes) {
        this.thresholdBytes = thresholdBytes;
    }

    void addEntry(int commandBytes, long applyNanos) {
        logBytes += commandBytes + ENTRY_OVERHEAD_BYTES;
        replayNanos += applyNanos;
    }

    boolean isDue() {
        SnapshotStore.Cost cost = lastCost;
        return logBytes > thresholdBytes * (1 + cost.byteCount() / ReplicaSettings.DEFAULT_SNAPSHOT_THRESHOLD_BYTES)
                || replayNanos > Math.max(MIN_REPLAY_NANOS, REPLAY_PER_SNAPSHOT_TIME * cost.durationNanos());
    }

    void handleCaptured() {
        logBytes = 0;
        replayNanos = 0;
    }

    /** Unlike the other methods, this one may be called on any thread. */
    void handleWritten(SnapshotStore.Cost cost) {
        lastCost = cost;
    }
}
