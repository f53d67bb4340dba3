package io.edgetopk.site.local;

import io.edgetopk.protocol.KeyCount;
import io.edgetopk.protocol.site.Cut;
import java.util.List;

/**
 * The leading keys of one cut, with their exact counts and in ranking order.
 *
 * @param isComplete false if the store could prove fewer keys than were asked for without a scan, which it has then begun
 * @param nextThreshold where the search of a later cut should start
 */
record LocalTopK(List<KeyCount> keys, boolean isComplete, long nextThreshold) {
    /** As a threshold: no earlier search gives one. */
    static final long UNKNOWN = -1;

    private static final long MAX_KEY_BYTES = 16 << 20;
    private static final int MAX_TIED_KEY_COUNT = 4096;

    /**
     * Asks for the keys above a falling threshold. A query is cheap only if its threshold is near the count at rank {@code k}, and each is a
     * separate step, between which a report can read the cut.
     */
    static LocalTopK search(Cut cut, int k, long firstThreshold) {
        long threshold = firstThreshold == UNKNOWN ? cut.getCoverage().total() / k : firstThreshold;
        Cut.LargestKeys largest = cut.findLargest(threshold, k, MAX_KEY_BYTES);
        while (largest.keys().size() < k && threshold > 0 && largest.maxOmittedCount() <= threshold) {
            threshold /= 2;
            largest = cut.findLargest(threshold, k, MAX_KEY_BYTES);
        }
        if (!largest.tiesInKeyOrder() && largest.keys().size() == k) {
            // Unseen keys may tie with the last ones. The store scans only for a query that it cannot fill.
            largest = cut.findLargest(largest.maxOmittedCount() - 1, k + MAX_TIED_KEY_COUNT, MAX_KEY_BYTES);
        }
        long tiedCount = largest.tiesInKeyOrder() ? 0 : largest.maxOmittedCount();
        List<KeyCount> keys = largest.keys().stream()
                .filter(key -> key.count() > tiedCount)
                .sorted(KeyCount.RANKING_ORDER)
                .limit(k)
                .toList();
        long nextThreshold = keys.size() == k ? keys.get(k - 1).count() / 8 * 7 : threshold;
        return new LocalTopK(keys, keys.size() == k || largest.maxOmittedCount() == 0, nextThreshold);
    }
}
