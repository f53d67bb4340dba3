package io.edgetopk.site.storage.count;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.function.LongPredicate;

/** The total of each pane of one ranking, by ascending pane. No spill frees them, and a site can have a million, so each takes only 16 bytes. */
final class PaneTotals {
    private final LongArrayList panes = new LongArrayList();
    private final LongArrayList totals = new LongArrayList();

    int getSize() {
        return panes.size();
    }

    long getPaneAt(int index) {
        return panes.getLong(index);
    }

    long getTotalAt(int index) {
        return totals.getLong(index);
    }

    boolean contains(long pane) {
        return search(pane) >= 0;
    }

    /** Returns 0 for a pane that it does not contain. */
    long getTotal(long pane) {
        int index = search(pane);
        return index < 0 ? 0 : totals.getLong(index);
    }

    void addWeight(long pane, long weight) {
        int index = search(pane);
        if (index >= 0) {
            totals.elements()[index] += weight;
        } else {
            panes.add(-index - 1, pane);
            totals.add(-index - 1, weight);
        }
    }

    /** Returns the sum over the panes from {@code firstPane} to before {@code endPane} that pass {@code filter}. */
    long sumTotals(long firstPane, long endPane, LongPredicate filter) {
        long sum = 0;
        for (int index = findFirstIndex(firstPane), end = findFirstIndex(endPane); index < end; index++) {
            sum += filter.test(panes.getLong(index)) ? totals.getLong(index) : 0;
        }
        return sum;
    }

    /** Drops the panes from {@code firstPane} to before {@code endPane}. */
    void removePanes(long firstPane, long endPane) {
        int start = findFirstIndex(firstPane);
        int end = findFirstIndex(endPane);
        panes.removeElements(start, end);
        totals.removeElements(start, end);
    }

    /** Returns {@link #contains} as it is now, for any thread. */
    LongPredicate copyPanes() {
        long[] copy = panes.toLongArray();
        return pane -> Arrays.binarySearch(copy, pane) >= 0;
    }

    private int findFirstIndex(long firstPane) {
        int index = search(firstPane);
        return index < 0 ? -index - 1 : index;
    }

    private int search(long pane) {
        return Arrays.binarySearch(panes.elements(), 0, panes.size(), pane);
    }
}
