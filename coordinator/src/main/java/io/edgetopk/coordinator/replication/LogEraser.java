package io.edgetopk.coordinator.replication;

import io.edgetopk.coordinator.replication.patch.LogSegments;
import java.util.NavigableSet;
import java.util.concurrent.ConcurrentSkipListSet;

/**
 * Removes deleted data from this replica's disk: closes the open log segment, replaces the snapshot with a later one,
 * and then deletes the closed segments. See journal/erasing-deleted-rankings.md.
 */
final class LogEraser {
    /** Reports that were under way at a deletion are logged after it. This is twice the timeout of a commit. */
    private static final long DELAY_MS = 10_000;

    /** Erasures start at multiples of this, so that a series of deletions shares its snapshots. Also the retry interval. */
    private static final long INTERVAL_MS = 15_000;

    private static final long NONE = Long.MIN_VALUE;

    private final RaftNode node;
    private final LogSegments segments;
    private final Runnable commitEntry;
    private final NavigableSet<Long> dueTimesMs = new ConcurrentSkipListSet<>();

    /** The last entry to erase, while a snapshot after it is awaited. */
    private long closedIndex = NONE;

    private long nextAttemptMs;

    /** @param commitEntry submits an entry, because an idle group has none at which to take the snapshot */
    LogEraser(RaftNode node, Runnable commitEntry) {
        this.node = node;
        this.segments = new LogSegments(node.getDivision());
        this.commitEntry = commitEntry;
    }

    /** Thread-safe. */
    void scheduleErasure(long nowMs) {
        dueTimesMs.add((Math.floorDiv(nowMs + DELAY_MS, INTERVAL_MS) + 1) * INTERVAL_MS);
    }

    /** Call it periodically, on one thread. */
    void runDueWork(long nowMs) {
        if (closedIndex == NONE && dueTimesMs.removeIf(dueMs -> dueMs <= nowMs)) {
            closedIndex = segments.closeOpenSegment();
            nextAttemptMs = nowMs;
        }
        if (closedIndex == NONE) {
            return;
        }
        if (node.getSnapshotIndex() > closedIndex) {
            segments.deleteSegments(closedIndex);
            closedIndex = NONE;
        } else if (nowMs >= nextAttemptMs) {
            nextAttemptMs = nowMs + INTERVAL_MS;
            node.scheduleSnapshot(closedIndex + 1);
            commitEntry.run();
        }
    }
}
