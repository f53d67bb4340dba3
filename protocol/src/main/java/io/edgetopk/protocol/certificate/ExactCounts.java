package io.edgetopk.protocol.certificate;

import it.unimi.dsi.fastutil.booleans.BooleanArrays;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;

/** The new anchors of one diff, in ascending order of their entries' indexes. A decoder reuses an instance. */
final class ExactCounts {
    private int[] indexes = IntArrays.EMPTY_ARRAY;
    private long[] counts = LongArrays.EMPTY_ARRAY;

    /** True for a count that is in the report's arithmetic code, and not in the bit-packed part. */
    private boolean[] dueFlags = BooleanArrays.EMPTY_ARRAY;

    private int size;
    private int dueCount;

    /** Removes all counts, and makes room for {@code maxSize}. */
    void reset(int maxSize) {
        indexes = IntArrays.grow(indexes, maxSize, 0);
        counts = LongArrays.grow(counts, maxSize, 0);
        dueFlags = BooleanArrays.grow(dueFlags, maxSize, 0);
        size = 0;
        dueCount = 0;
    }

    void add(int index, long count, boolean isDue) {
        indexes[size] = index;
        counts[size] = count;
        dueFlags[size++] = isDue;
        dueCount += isDue ? 1 : 0;
    }

    int size() {
        return size;
    }

    int getDueCount() {
        return dueCount;
    }

    int getIndex(int position) {
        return indexes[position];
    }

    long getCount(int position) {
        return counts[position];
    }

    boolean isDue(int position) {
        return dueFlags[position];
    }

    void setCount(int position, long count) {
        counts[position] = count;
    }
}
