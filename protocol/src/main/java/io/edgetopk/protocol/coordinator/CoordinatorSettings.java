package io.edgetopk.protocol.coordinator;

import io.edgetopk.protocol.coordinator.state.EntryShares;

/**
 * The ranking's settings. The leader's take effect on all replicas.
 *
 * @param exactCounts true if each published count must be exact, not only the order
 * @param maxTrackedEntries limit on (site, key) entries, divided among the rankings by {@link EntryShares}, and evenly among the sites
 */
public record CoordinatorSettings(int k, boolean exactCounts, int maxTrackedEntries) {
    public static final int MAX_K = 10_000;
    public static final int DEFAULT_MAX_TRACKED_ENTRIES = 48_000_000;

    /** What an entry takes apart from its key, with its share of the planner and a snapshot. */
    private static final int HEAP_BYTES_PER_ENTRY = 128;

    public CoordinatorSettings {
        if (k < 1 || k > MAX_K) {
            throw new IllegalArgumentException("k=" + k + " must be in 1.." + MAX_K);
        }
        if (maxTrackedEntries < k) {
            throw new IllegalArgumentException("maxTrackedEntries=" + maxTrackedEntries + " must be at least k=" + k);
        }
    }

    /** Returns the default limit on entries for a heap of {@code heapBytes}. */
    public static int computeDefaultEntryLimit(long heapBytes) {
        return (int) Math.min(DEFAULT_MAX_TRACKED_ENTRIES, heapBytes / HEAP_BYTES_PER_ENTRY);
    }
}
