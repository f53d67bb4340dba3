package io.edgetopk.site.storage.dedup;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * One page of the counted offsets of a source, while a batch adds to it.
 *
 * <p>A page's immutable state is a floor, then the start and the exclusive end of each counted range, ascending. It
 * says nothing about offsets below its floor.
 */
final class OffsetRanges {
    private final long[] state;
    /** Start to end of the added ranges, which are disjoint and not adjacent. */
    private final NavigableMap<Long, Long> added = new TreeMap<>();

    OffsetRanges(long[] state) {
        this.state = state;
    }

    /** Adds a range and returns true, unless its {@code start} is covered. */
    boolean addIfNew(long start, long end) {
        // Boundaries are strictly ascending, with starts at odd indexes.
        int searchResult = Arrays.binarySearch(state, 1, state.length, start);
        int boundaryIndex = searchResult >= 0 ? searchResult : -searchResult - 2;
        Map.Entry<Long, Long> previous = added.floorEntry(start);
        if (boundaryIndex % 2 == 1 || (previous != null && start < previous.getValue())) {
            return false;
        }
        long mergedEnd = end;
        for (Map.Entry<Long, Long> next = added.higherEntry(start);
                next != null && next.getKey() <= mergedEnd;
                next = added.higherEntry(start)) {
            mergedEnd = Math.max(mergedEnd, next.getValue());
            added.remove(next.getKey());
        }
        added.put(previous != null && previous.getValue() == start ? previous.getKey() : start, mergedEnd);
        return true;
    }

    /** Returns the start and the end of each added range, ascending. */
    long[] getAddedRanges() {
        var ranges = new LongArrayList();
        added.forEach((start, end) -> {
            ranges.add(start.longValue());
            ranges.add(end.longValue());
        });
        return ranges.toLongArray();
    }

    /** Returns the state that also covers {@code ranges}, which {@link #getAddedRanges()} returned. */
    static long[] addRanges(long[] state, long[] ranges) {
        var union = new LongArrayList(state.length + ranges.length);
        union.add(state[0]);
        for (int stateIndex = 1, rangeIndex = 0; stateIndex < state.length || rangeIndex < ranges.length; ) {
            if (rangeIndex == ranges.length || (stateIndex < state.length && state[stateIndex] < ranges[rangeIndex])) {
                appendRange(union, state[stateIndex], state[stateIndex + 1]);
                stateIndex += 2;
            } else {
                appendRange(union, ranges[rangeIndex], ranges[rangeIndex + 1]);
                rangeIndex += 2;
            }
        }
        return union.toLongArray();
    }

    private static void appendRange(LongArrayList union, long start, long end) {
        if (union.size() > 1 && start <= union.topLong()) {
            union.push(Math.max(union.popLong(), end));
        } else {
            union.add(start);
            union.add(end);
        }
    }
}
