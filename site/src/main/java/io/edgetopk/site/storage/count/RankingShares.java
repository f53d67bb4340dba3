package io.edgetopk.site.storage.count;

import io.edgetopk.protocol.HeapShare;
import io.edgetopk.protocol.SharedLimit;

/** Divides the {@link HeapShare}s of the counts among the rankings of one store. Thread-safe. */
final class RankingShares {
    /** An id and a weight, in lists that have room to grow. */
    private static final int BYTES_PER_BUFFERED_EVENT = 20;

    /** A key in each result of a {@link KeyScan}, among its grown keys, and in a {@link LargeColdKeys} selection. */
    private static final int BYTES_PER_EXTRA_KEY = 600;

    /** A listed hash in each of the 64 runs that a window can have, and in their sum. */
    private static final int BYTES_PER_LISTED_HASH = 2 * 64 * 12;

    private final long heapBytes;
    private volatile long cacheHeapBytes;
    private final SharedLimit coldCounts;
    private volatile int rankingCount = 1;
    private volatile int bufferCount = 1;

    RankingShares(long heapBytes) {
        this.heapBytes = heapBytes;
        cacheHeapBytes = heapBytes;
        coldCounts = new SharedLimit(HeapShare.COLD_COUNTS.computeBytes(heapBytes));
    }

    /** See {@link Counts#limitCaches}. */
    void limitCaches(long maxHeapBytes) {
        if (maxHeapBytes != cacheHeapBytes) {
            cacheHeapBytes = maxHeapBytes;
            coldCounts.setLimit(HeapShare.COLD_COUNTS.computeBytes(maxHeapBytes));
        }
    }

    void setCounts(int newRankingCount, int newBufferCount) {
        rankingCount = Math.max(1, newRankingCount);
        bufferCount = Math.max(1, newBufferCount);
    }

    /** Returns the limit on the bytes of all {@link ColdCountCache}s. */
    SharedLimit getColdCounts() {
        return coldCounts;
    }

    /** Returns how many bytes of deltas a spill may move to the next tables, in all rankings together. */
    long getMaxRetainedBytes() {
        return Counts.computeMaxDeltaBytes(heapBytes) / 2;
    }

    /** Returns how many events a {@link ProjectionBuffer} may hold. */
    int getMaxBufferedEvents() {
        return divideShare(HeapShare.EVENT_BUFFERS, bufferCount, 2 * BYTES_PER_BUFFERED_EVENT);
    }

    /** Returns how many bytes the targets of a {@link ProjectionBuffer} may take. */
    int getMaxTargetBytes() {
        return divideShare(HeapShare.EVENT_BUFFERS, bufferCount, 2);
    }

    /** Returns how many keys the searches of one ranking may keep besides those that it tracks. */
    int getMaxExtraKeys() {
        return divideShare(HeapShare.SEARCH_RESULTS, rankingCount, BYTES_PER_EXTRA_KEY);
    }

    /** Returns how many large counts a small run may keep in memory. */
    int getMaxListedHashes() {
        return divideShare(HeapShare.LARGE_COUNTS, rankingCount, BYTES_PER_LISTED_HASH);
    }

    private int divideShare(HeapShare share, int userCount, int bytesPerItem) {
        long count = share.computeBytes(cacheHeapBytes) / userCount / bytesPerItem;
        return (int) Math.max(1, Math.min(Integer.MAX_VALUE, count));
    }
}
