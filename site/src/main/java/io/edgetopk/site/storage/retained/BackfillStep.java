package io.edgetopk.site.storage.retained;

import io.edgetopk.protocol.ranking.EventCounts;
import io.edgetopk.site.storage.table.PaneCounts;

/** What one ranking counts of the log positions from {@link #getFirst} to before those that it has. Reusable, and not thread-safe. */
public final class BackfillStep {
    /** What an entry costs the writer besides its key, in bytes of a key. */
    private static final int ENTRY_BYTES = 32;

    /** A block can take a step to this multiple of its size. Only very long keys make it end within one. */
    private static final int MAX_SIZE_FACTOR = 8;

    /** A step with few counted records still ends, so that its progress shows. */
    private static final int MAX_POSITION_COUNT = 1 << 20;

    private final PaneCounts counts = new PaneCounts();
    private final int targetBytes;
    private long end;
    private long first;
    private long priorTimeMs;
    private long total;
    private long countedCount;
    private long skippedCount;

    public BackfillStep(int targetBytes) {
        this.targetBytes = targetBytes;
    }

    /** Makes this the empty step before the position {@code newEnd}. No earlier position is later than {@code timeMs}. */
    public void reset(long newEnd, long timeMs) {
        counts.clear();
        end = newEnd;
        first = newEnd;
        priorTimeMs = timeMs;
        total = 0;
        countedCount = 0;
        skippedCount = 0;
    }

    public long getFirst() {
        return first;
    }

    /** Returns a time that no position before {@link #getFirst} is after. */
    public long getPriorTimeMs() {
        return priorTimeMs;
    }

    public PaneCounts getCounts() {
        return counts;
    }

    /** Returns the sum of the counts. It cannot overflow, because a weight has 40 bits. */
    public long getTotal() {
        return total;
    }

    public EventCounts getEventCounts() {
        return new EventCounts(countedCount, skippedCount, 0);
    }

    boolean acceptsBlock() {
        return estimateBytes() < targetBytes && end - first < MAX_POSITION_COUNT;
    }

    boolean isFull() {
        return estimateBytes() >= (long) MAX_SIZE_FACTOR * targetBytes;
    }

    void recordCounted(long weight) {
        countedCount++;
        total += weight;
    }

    void recordSkipped() {
        skippedCount++;
    }

    void lowerFirst(long newFirst, long timeMs) {
        first = newFirst;
        priorTimeMs = newFirst == 1 ? 0 : Math.min(priorTimeMs, timeMs);
    }

    private long estimateBytes() {
        return counts.getKeyBytes() + (long) ENTRY_BYTES * counts.getSize();
    }
}
