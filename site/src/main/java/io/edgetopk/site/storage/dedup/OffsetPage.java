package io.edgetopk.site.storage.dedup;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;

/**
 * What {@link CountedOffsets} knows of the offsets from a floor to before {@code end}.
 *
 * <p>At level 0, the immutable {@code state} is the floor, then the start and the exclusive end of each counted range, ascending.
 * At a higher level it is the floor, then the ends of pages of the level below, ascending.
 *
 * <p>An <i>increment</i> is a state of level 0 with {@link #INCREMENT} in place of the floor. It adds to the page's earlier state.
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
record OffsetPage(long end, long[] state) {
    /** The end of each level's newest page. */
    static final long HEAD = Long.MAX_VALUE;

    /** No other state of a sender starts with a negative value. */
    static final long INCREMENT = -1;

    long getFloor() {
        return state[0];
    }

    /** Returns true for a page of level 0 that format version 1 has dropped. */
    boolean isDropped() {
        return end != HEAD && state.length == 1;
    }

    boolean contains(long offset) {
        return findIndexAbove(offset) % 2 == 0;
    }

    /** Returns the index in the state of the first value after the floor that exceeds {@code offset}, or the state's length. */
    int findIndexAbove(long offset) {
        int searchResult = Arrays.binarySearch(state, 1, state.length, offset);
        return searchResult >= 0 ? searchResult + 1 : -searchResult - 1;
    }

    /** Returns a state with the floor of {@code state} and the ranges of both. */
    static long[] addRanges(long[] state, long[] increment) {
        var union = new LongArrayList(state.length + increment.length);
        union.add(state[0]);
        for (int stateIndex = 1, addedIndex = 1; stateIndex < state.length || addedIndex < increment.length; ) {
            if (addedIndex == increment.length
                    || (stateIndex < state.length && state[stateIndex] < increment[addedIndex])) {
                appendRange(union, state[stateIndex], state[stateIndex + 1]);
                stateIndex += 2;
            } else {
                appendRange(union, increment[addedIndex], increment[addedIndex + 1]);
                addedIndex += 2;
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
