package io.edgetopk.site.ingest;

/** Sets of projections as arrays of one length, which unlike a {@code BitSet} can be combined without a branch. */
final class Masks {
    private Masks() {}

    static long[] createEmpty(int bitCount) {
        return new long[(bitCount + Long.SIZE - 1) / Long.SIZE];
    }

    static void setBit(long[] mask, int index) {
        mask[index / Long.SIZE] |= 1L << index;
    }

    static boolean hasBit(long[] mask, int index) {
        return (mask[index / Long.SIZE] & (1L << index)) != 0;
    }

    static void addAll(long[] target, long[] source) {
        for (int word = 0; word < target.length; word++) {
            target[word] |= source[word];
        }
    }

    /** Returns true if {@code mask} has a bit that {@code other} lacks. */
    static boolean hasBitOutside(long[] mask, long[] other) {
        long bits = 0;
        for (int word = 0; word < mask.length; word++) {
            bits |= mask[word] & ~other[word];
        }
        return bits != 0;
    }
}
