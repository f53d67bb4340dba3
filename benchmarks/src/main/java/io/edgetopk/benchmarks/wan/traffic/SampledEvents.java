package io.edgetopk.benchmarks.wan.traffic;

import java.util.Arrays;

/** The events of one site, one status and one interval, grouped by key. An instance is reused. */
final class SampledEvents {
    final int status;
    final double share;
    int[] keyIndexes = new int[1024];
    long[] counts = new long[keyIndexes.length];
    long[] bytes = new long[keyIndexes.length];
    int rowCount;

    /** The number of all events, and of those whose key is not modelled. */
    long eventCount;

    long tailCount;

    /** @param share the probability of {@code status} */
    SampledEvents(int status, double share) {
        this.status = status;
        this.share = share;
    }

    void clear() {
        rowCount = 0;
        eventCount = 0;
        tailCount = 0;
    }

    void addRow(int keyIndex, long count, long byteCount) {
        if (rowCount == keyIndexes.length) {
            keyIndexes = Arrays.copyOf(keyIndexes, 2 * rowCount);
            counts = Arrays.copyOf(counts, 2 * rowCount);
            bytes = Arrays.copyOf(bytes, 2 * rowCount);
        }
        keyIndexes[rowCount] = keyIndex;
        counts[rowCount] = count;
        bytes[rowCount++] = byteCount;
        eventCount += count;
    }

    void addTail(long count) {
        tailCount += count;
        eventCount += count;
    }
}
