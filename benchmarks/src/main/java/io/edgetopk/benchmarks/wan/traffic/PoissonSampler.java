package io.edgetopk.benchmarks.wan.traffic;

import java.util.SplittableRandom;

/**
 * Draws Poisson variates in a few nanoseconds, with a different mean on every call.
 *
 * <p>A run needs about a billion of them, and library samplers need a set-up for each mean. Small means use tables of
 * quantiles, and large means a normal variate with the Cornish-Fisher correction for skewness.
 */
public final class PoissonSampler {
    private static final int MAX_TABULATED_MEAN = 16;
    private static final int MAX_TABULATED_MEAN_BITS = Float.floatToRawIntBits(MAX_TABULATED_MEAN);
    private static final int ROWS_PER_UNIT = 16;
    private static final int QUANTILE_COUNT = 1024;
    private static final int NORMAL_COUNT = 8192;
    private static final byte[] QUANTILES = createQuantiles();
    private static final float[] NORMALS = createNormals();

    private final SplittableRandom random;

    public PoissonSampler(SplittableRandom random) {
        this.random = random;
    }

    public long draw(double mean) {
        return mean < MAX_TABULATED_MEAN ? drawSmall((float) mean, random.nextLong()) : drawLarge(mean);
    }

    /**
     * Adds a variate with mean {@code means[i]} to each {@code counts[i]}, and returns the sum of the variates.
     *
     * @param largeIndexes scratch space of the same length. Small and large means take separate passes, because a
     *     branch between them cannot be predicted.
     */
    long addDraws(float[] means, long[] counts, int[] largeIndexes) {
        long sum = 0;
        int largeCount = 0;
        for (int i = 0; i < means.length; i++) {
            int meanBits = Float.floatToRawIntBits(means[i]);
            int smallMask = (meanBits - MAX_TABULATED_MEAN_BITS) >> 31;
            largeIndexes[largeCount] = i;
            largeCount += 1 + smallMask;
            int variate = drawSmall(Float.intBitsToFloat(meanBits & smallMask), random.nextLong());
            counts[i] += variate;
            sum += variate;
        }
        for (int i = 0; i < largeCount; i++) {
            long variate = drawLarge(means[largeIndexes[i]]);
            counts[largeIndexes[i]] += variate;
            sum += variate;
        }
        return sum;
    }

    private static int drawSmall(float mean, long randomBits) {
        // Randomised rounding between two rows keeps the mean unbiased.
        int row = ((int) (mean * (ROWS_PER_UNIT << 16)) + (int) (randomBits >>> 48)) >> 16;
        return QUANTILES[row * QUANTILE_COUNT + ((int) randomBits & (QUANTILE_COUNT - 1))];
    }

    private long drawLarge(double mean) {
        double normal = NORMALS[random.nextInt() & (NORMAL_COUNT - 1)];
        return Math.max(0, (long) (mean + Math.sqrt(mean) * normal + (normal * normal - 1) * (1.0 / 6) + 0.5));
    }

    private static byte[] createQuantiles() {
        int rowCount = MAX_TABULATED_MEAN * ROWS_PER_UNIT + 1;
        var quantiles = new byte[rowCount * QUANTILE_COUNT];
        for (int row = 0; row < rowCount; row++) {
            double mean = (double) row / ROWS_PER_UNIT;
            double probability = Math.exp(-mean);
            double cumulative = probability;
            int value = 0;
            for (int i = 0; i < QUANTILE_COUNT; i++) {
                while (cumulative < (i + 0.5) / QUANTILE_COUNT) {
                    probability *= mean / ++value;
                    cumulative += probability;
                }
                quantiles[row * QUANTILE_COUNT + i] = (byte) value;
            }
        }
        return quantiles;
    }

    /** Returns a symmetric normal sample with a variance of exactly 1. */
    private static float[] createNormals() {
        var random = new SplittableRandom(0);
        var half = new double[NORMAL_COUNT / 2];
        double sumOfSquares = 0;
        for (int i = 0; i < half.length; i++) {
            half[i] = random.nextGaussian();
            sumOfSquares += half[i] * half[i];
        }
        var normals = new float[NORMAL_COUNT];
        for (int i = 0; i < half.length; i++) {
            normals[2 * i] = (float) (half[i] / Math.sqrt(sumOfSquares / half.length));
            normals[2 * i + 1] = -normals[2 * i];
        }
        return normals;
    }
}
