package io.edgetopk.workload.stream;

/** Samples an index in proportion to its weight with one memory access and no branch (Vose, 1991). Immutable. */
final class AliasTable {
    private static final int INDEX_BITS = 14;
    private static final int THRESHOLD_BITS = 22;
    private static final long THRESHOLD_SCALE = 1L << THRESHOLD_BITS;

    static final int MAX_SIZE = 1 << INDEX_BITS;

    /** The number of low-order random bits that {@link #sampleIndex} reads. */
    static final int RANDOM_BITS = INDEX_BITS + THRESHOLD_BITS;

    /** The threshold in the upper half, and the alias in the lower half. The length is a power of two. */
    private final long[] slots;

    AliasTable(double[] weights) {
        int size = Integer.highestOneBit(2 * weights.length - 1);
        double totalWeight = 0;
        for (double weight : weights) {
            totalWeight += weight;
        }
        double[] scaled = new double[size];
        // Two stacks in one array: indexes with a scaled weight below 1 from the front, the others from the back.
        int[] stacks = new int[size];
        int smallCount = 0;
        int largeStart = size;
        slots = new long[size];
        for (int index = 0; index < size; index++) {
            scaled[index] = index < weights.length ? weights[index] * (size / totalWeight) : 0;
            stacks[scaled[index] < 1 ? smallCount++ : --largeStart] = index;
            slots[index] = Math.min(index, weights.length - 1);
        }
        while (smallCount > 0 && largeStart < size) {
            int small = stacks[--smallCount];
            int large = stacks[largeStart];
            slots[small] = (Math.round(scaled[small] * THRESHOLD_SCALE) << 32) | large;
            scaled[large] -= 1 - scaled[small];
            if (scaled[large] < 1) {
                largeStart++;
                stacks[smallCount++] = large;
            }
        }
    }

    int sampleIndex(long randomBits) {
        int index = (int) randomBits & (slots.length - 1);
        long slot = slots[index];
        int belowThresholdMask = (int) ((((randomBits >>> INDEX_BITS) & (THRESHOLD_SCALE - 1)) - (slot >>> 32)) >> 63);
        return (index & belowThresholdMask) | ((int) slot & ~belowThresholdMask);
    }
}
