package io.edgetopk.protocol.coordinator;

import io.edgetopk.protocol.coordinator.state.EntryShares;

/**
 * The ranking's settings. The leader's take effect on all replicas.
 *
 * @param exactCounts true if each published count must be exact, not only the order
 * @param maxTrackedEntries limit on (site, key) entries, divided among the rankings by {@link EntryShares}, and evenly among the sites
 * @param memoryUnits the entries that fit the heap if their keys take no memory. Each distinct key takes {@link #UNITS_PER_KEY} more.
 */
public record CoordinatorSettings(int k, boolean exactCounts, int maxTrackedEntries, int memoryUnits) {
    public static final int MAX_K = 10_000;

    /** The default for the largest default heap, of 6 GiB. */
    public static final int DEFAULT_MAX_TRACKED_ENTRIES = 40_000_000;

    /** A key's bytes, its sums and the planner's state of it. Ordinary traffic has hundreds of entries for each key. */
    public static final int UNITS_PER_KEY = 9;

    /** An entry's row, the copy that a snapshot can retain, and its bytes in that snapshot. */
    private static final int HEAP_BYTES_PER_UNIT = 160;

    public CoordinatorSettings {
        if (k < 1 || k > MAX_K) {
            throw new IllegalArgumentException("k=" + k + " must be in 1.." + MAX_K);
        }
        if (maxTrackedEntries < k) {
            throw new IllegalArgumentException("maxTrackedEntries=" + maxTrackedEntries + " must be at least k=" + k);
        }
        memoryUnits = Math.max(memoryUnits, maxTrackedEntries);
    }

    /** Creates the settings for a heap of 6 GiB. */
    public CoordinatorSettings(int k, boolean exactCounts, int maxTrackedEntries) {
        this(k, exactCounts, maxTrackedEntries, DEFAULT_MAX_TRACKED_ENTRIES);
    }

    /** Returns the {@link #memoryUnits} of a heap of {@code heapBytes}, which are also the default limit on entries. */
    public static int computeMemoryUnits(long heapBytes) {
        return (int) Math.min(Integer.MAX_VALUE, heapBytes / HEAP_BYTES_PER_UNIT);
    }

    /** Returns the limit on entries if no two of them have the same key. */
    public int getMaxDistinctKeys() {
        return Math.min(maxTrackedEntries, memoryUnits / (1 + UNITS_PER_KEY));
    }
}
