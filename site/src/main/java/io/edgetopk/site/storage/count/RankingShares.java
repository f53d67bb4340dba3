package io.edgetopk.site.storage.count;

import io.edgetopk.protocol.HeapShare;
import io.edgetopk.protocol.SharedLimit;

/** Divides the {@link HeapShare}s of the counts among the rankings of one store. Thread-safe. */
final class RankingShares {
    /** An id and a weight, in lists that have room to grow. */
    private static final int BYTES_PER_BUFFERED_EVENT = 20;

    /** A target with one pane, and its lists of events. */
    private static final int BYTES_PER_BUFFERED_PANE = 300;

    /** A key in each result of a {@link KeyScan}, among its grown keys, and in a {@link LargeColdKeys} selection. */
    private static final int BYTES_PER_EXTRA_KEY = 600;

    /** A listed hash in each of the 64 runs that a window can have, and in their sum. */
    private static final int BYTES_PER_LISTED_HASH = 2 * 64 * 12;

    private final long heapBytes;
    private final SharedLimit coldCounts;
    private volatile int rankingCount = 1;

    RankingShares(long heapBytes) {
        this.heapBytes = heapBytes;
        coldCounts = new SharedLimit(HeapShare.COLD_COUNTS.computeBytes(heapBytes));
    }

    void setRankingCount(int count) {
        rankingCount = Math.max(1, count);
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
        return divideShare(HeapShare.EVENT_BUFFERS, 2 * BYTES_PER_BUFFERED_EVENT);
    }

    /** Returns how many panes the targets of a {@link ProjectionBuffer} may have. */
    int getMaxBufferedPanes() {
        return divideShare(HeapShare.EVENT_BUFFERS, 2 * BYTES_PER_BUFFERED_PANE);
    }

    /** Returns how many keys the searches of one ranking may keep besides those that it tracks. */
    int getMaxExtraKeys() {
        return divideShare(HeapShare.SEARCH_RESULTS, BYTES_PER_EXTRA_KEY);
    }

    /** Returns how many large counts a small run may keep in memory. */
    int getMaxListedHashes() {
        return divideShare(HeapShare.LARGE_COUNTS, BYTES_PER_LISTED_HASH);
    }

    private int divideShare(HeapShare share, int bytesPerItem) {
        long count = share.computeBytes(heapBytes) / rankingCount / bytesPerItem;
        return (int) Math.max(1, Math.min(Integer.MAX_VALUE, count));
    }
}
