package io.edgetopk.site.storage.table;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;

/** Selects the key ids with the largest counts. It creates no object for each. */
public final class LargestIds {
    private final int capacity;

    /** Negated, so that an ascending sort puts the largest first. */
    private final LongArrayList negatedCounts = new LongArrayList();

    private final LongArrayList ids = new LongArrayList();
    private long floor;

    /** Selects at most {@code capacity} ids, among those whose count is greater than {@code threshold}. */
    public LargestIds(int capacity, long threshold) {
        this.capacity = capacity;
        this.floor = threshold;
    }

    public void offerId(int id, long count) {
        if (count > floor) {
            negatedCounts.add(-count);
            ids.add(id);
            if (ids.size() > 2L * capacity) {
                sortAndTruncate();
            }
        }
    }

    /** Returns the selected ids by descending count. */
    public int[] selectIds() {
        sortAndTruncate();
        int[] selected = new int[ids.size()];
        for (int index = 0; index < selected.length; index++) {
            selected[index] = (int) ids.getLong(index);
        }
        return selected;
    }

    /** After {@link #selectIds}, returns a value that no selected count is below, and no other count above. */
    public long getFloor() {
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
