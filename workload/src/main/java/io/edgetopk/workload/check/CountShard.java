package io.edgetopk.workload.check;

import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.LongArrays;

/**
 * One thread's part of every key's count.
 *
 * <p>Invariant: {@code candidates} holds every key whose part is at least {@code threshold}.
 */
final class CountShard {
    private static final int CHUNK_SIZE = 4096;

    private final int[] chunk = new int[CHUNK_SIZE];
    private final long[] weights = new long[CHUNK_SIZE];
    private final IntOpenHashSet candidates = new IntOpenHashSet();
    private long[] counts = new long[0];
    private long threshold = 1;
    private long total;

    void ensureCapacity(int keyIdLimit) {
        counts = LongArrays.grow(counts, keyIdLimit);
    }

    /** Adds the events between the watermarks {@code from} and {@code to}, or removes them if {@code to < from}. */
    void applyEvents(EventSource events, LogId log, long from, long to) {
        int sign = to > from ? 1 : -1;
        long end = Math.max(from, to);
        for (long position = Math.min(from, to); position < end; position += CHUNK_SIZE) {
            int eventCount = (int) Math.min(CHUNK_SIZE, end - position);
            events.readKeyIds(log, position, chunk, eventCount);
            events.projectEvents(log, position, chunk, weights, eventCount);
            countChunk(eventCount, sign);
        }
    }

    private void countChunk(int eventCount, int sign) {
        for (int index = 0; index < eventCount; index++) {
            total += sign * weights[index];
            int keyId = chunk[index];
            if (keyId >= 0) {
                long previous = counts[keyId];
                counts[keyId] = previous + sign * weights[index];
                if (counts[keyId] >= threshold && previous < threshold) {
                    candidates.add(keyId);
                }
            }
        }
    }

    long getCount(int keyId) {
        return counts[keyId];
    }

    /** Includes the keys without an ID. */
    long getTotal() {
        return total;
    }

    IntSet getCandidates() {
        return candidates;
    }

    /** Lowering the threshold scans all keys; raising it scans only the candidates. */
    void setThreshold(long newThreshold) {
        if (newThreshold < threshold) {
            for (int keyId = 0; keyId < counts.length; keyId++) {
                if (counts[keyId] >= newThreshold) {
                    candidates.add(keyId);
                }
            }
        } else {
            candidates.removeIf(keyId -> counts[keyId] < newThreshold);
            candidates.trim(); // Iteration visits every slot, and the set once held every key that had occurred.
        }
        threshold = newThreshold;
    }
}
