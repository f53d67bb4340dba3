package io.edgetopk.workload.stream;

/**
 * A pseudo-random sequence with random access (SplitMix64: Steele, Lea and Flood, 2014). Its values are the same on
 * every JVM and processor, which the JDK's generators and {@link Math#exp} do not promise.
 */
record RandomSequence(long seed) {
    private static final long GOLDEN_GAMMA = 0x9e3779b97f4a7c15L;
    private static final int UNIFORM_BITS = 16;
    private static final int UNIFORM_MASK = (1 << UNIFORM_BITS) - 1;
    private static final int WORDS_PER_NORMAL = 3;

    /** Returns an independent sequence for each {@code index}. */
    RandomSequence derive(long index) {
        return new RandomSequence(getLong(index));
    }

    /** Returns an independent sequence for each {@code purpose}. */
    RandomSequence derive(String purpose) {
        return derive(purpose.hashCode());
    }

    long getLong(long index) {
        long value = seed + (index + 1) * GOLDEN_GAMMA;
        value = (value ^ (value >>> 30)) * 0xbf58476d1ce4e5b9L;
        value = (value ^ (value >>> 27)) * 0x94d049bb133111ebL;
        return value ^ (value >>> 31);
    }

    /** Returns a value in {@code [0, bound)}. */
    int getInt(long index, int bound) {
        return (int) (((getLong(index) >>> 32) * bound) >>> 32);
    }

    /** Returns an approximately standard normal value: the centered sum of 12 uniform values. */
    double getNormal(long index) {
        long sum = 0;
        for (int word = 0; word < WORDS_PER_NORMAL; word++) {
            long bits = getLong(index * WORDS_PER_NORMAL + word);
            for (int shift = 0; shift < Long.SIZE; shift += UNIFORM_BITS) {
                sum += (bits >>> shift) & UNIFORM_MASK;
            }
        }
        return (double) sum / UNIFORM_MASK - 6;
    }

    /** Returns a log-normal value with mean 1. */
    double getLogNormal(long index, double sigma) {
        return StrictMath.exp(sigma * getNormal(index) - sigma * sigma / 2);
    }
}
