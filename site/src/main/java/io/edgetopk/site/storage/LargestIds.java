package io.edgetopk.site.storage;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;

/** Selects the key ids with the largest counts. Unlike {@link Largest}, it creates no object for each. */
final class LargestIds {
    private final int capacity;

    /** Negated, so that an ascending sort puts the largest first. */
    private final LongArrayList negatedCounts = new LongArrayList();

    private final LongArrayList ids = new LongArrayList();
    private long floor;

    /** Selects at most {@code capacity} ids, among those whose count is greater than {@code threshold}. */
    LargestIds(int capacity, long threshold) {
        this.capacity = capacity;
        this.floor = threshold;
    }

    void offerId(int id, long count) {
        if (count > floor) {
            negatedCounts.add(-count);
            ids.add(id);
            if (ids.size() > 2L * capacity) {
                sortAndTruncate();
            }
        }
    }

    /** Offers the ids from {@code startId} on, whose counts are the first {@code idCount} of {@code counts}. */
    void offerGroup(int startId, int idCount, long[] counts) {
        for (int index = 0; index < idCount; index++) {
            offerId(startId + index, counts[index]);
        }
    }

    /** Returns the selected ids by descending count. */
    int[] selectIds() {
        sortAndTruncate();
        int[] selected = new int[ids.size()];
        for (int index = 0; index < selected.length; index++) {
            selected[index] = (int) ids.getLong(index);
        }
        return selected;
    }

    /** After {@link #selectIds}, returns a value that no selected count is below, and no other count above. */
    long getFloor() {
        return floor;
    }

    private void sortAndTruncate() {
        LongArrays.quickSort(negatedCounts.elements(), ids.elements(), 0, ids.size());
        if (ids.size() > capacity) {
            floor = -negatedCounts.getLong(capacity);
            negatedCounts.size(capacity);
            ids.size(capacity);
        }
    }
}
