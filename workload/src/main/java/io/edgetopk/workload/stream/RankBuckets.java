package io.edgetopk.workload.stream;

/**
 * A Zipf distribution, reduced to at most 16,384 buckets so that sampling stays in the processor's cache. Each of the
 * most popular ranks has its own bucket. The others share buckets of geometrically growing width, within which they are
 * equally likely: with 5 million ranks and exponent 0.9, a rank's probability is then within 0.3% of the exact one.
 */
final class RankBuckets {
    static final int OFFSET_BITS = 28;

    private static final int MAX_BUCKET_COUNT = AliasTable.MAX_SIZE;
    private static final int SHARED_BUCKET_COUNT = 1024;

    /** Bucket {@code i} holds the zero-based ranks {@code [starts[i], starts[i + 1])}. */
    private final int[] starts;

    private final double[] weights;
    private final int headCount;

    RankBuckets(int rankCount, double exponent) {
        int bucketCount = Math.min(rankCount, MAX_BUCKET_COUNT);
        headCount = rankCount == bucketCount ? rankCount : bucketCount - SHARED_BUCKET_COUNT;
        starts = new int[bucketCount + 1];
        weights = new double[bucketCount];
        for (int bucket = 0; bucket < bucketCount; bucket++) {
            int start = starts[bucket];
            int end = start + 1;
            if (bucket >= headCount) {
                double growth = StrictMath.pow((double) rankCount / start, 1.0 / (bucketCount - bucket));
                end = Math.max(end, (int) Math.round(start * growth));
            }
            starts[bucket + 1] = end;
            weights[bucket] = (end - start) * StrictMath.pow((start + 1.0 + end) / 2, -exponent);
        }
    }

    /** Returns the number of leading buckets whose index is their only rank. */
    int getHeadCount() {
        return headCount;
    }

    /** Returns the relative probabilities of the buckets, in a new array. */
    double[] copyWeights() {
        return weights.clone();
    }

    /** Returns the rank in {@code bucket} that {@code offsetBits}, a uniform value of {@link #OFFSET_BITS} bits, picks. */
    int getRank(int bucket, long offsetBits) {
        int start = starts[bucket];
        return start + (int) ((offsetBits * (starts[bucket + 1] - start)) >>> OFFSET_BITS);
    }
}
