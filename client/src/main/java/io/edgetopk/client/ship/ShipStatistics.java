package io.edgetopk.client.ship;

import io.edgetopk.client.format.Rejection;
import java.util.Collections;
import java.util.Map;
import java.util.TreeMap;

/** Counts the non-empty lines of one run. Thread-safe. */
public final class ShipStatistics {
    private final Map<String, Long> rejectedByCause = new TreeMap<>();
    private long readCount;
    private long countedCount;

    /** Once every batch is acknowledged, {@code readCount} is {@code countedCount + getRejectedCount()}. */
    public record Snapshot(long readCount, long countedCount, Map<String, Long> rejectedByCause) {
        public long getRejectedCount() {
            return rejectedByCause.values().stream().mapToLong(Long::longValue).sum();
        }

        /** Returns the number of lines that were read and whose batch is not acknowledged yet. */
        public long getPendingCount() {
            return readCount - countedCount - getRejectedCount();
        }
    }

    ShipStatistics() {}

    public synchronized Snapshot getSnapshot() {
        return new Snapshot(readCount, countedCount, Collections.unmodifiableMap(new TreeMap<>(rejectedByCause)));
    }

    synchronized void addAcceptedLines(int count) {
        readCount += count;
    }

    /** Returns the number of lines that have been rejected for {@code cause}. */
    synchronized long addRejectedLine(Rejection cause) {
        readCount++;
        return rejectedByCause.merge(cause.getDescription(), 1L, Long::sum);
    }

    synchronized void addAcknowledgedBatch(int keyCount, int rejectedCount) {
        countedCount += keyCount - rejectedCount;
        if (rejectedCount > 0) {
            rejectedByCause.merge("the site refused the key", (long) rejectedCount, Long::sum);
        }
    }
}
