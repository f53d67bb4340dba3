package io.edgetopk.benchmarks.wan.traffic;

import java.util.SplittableRandom;

/**
 * Draws Poisson variates in a few nanoseconds, with a different mean on every call.
 *
 * <p>A run needs billions of them, and library samplers need a set-up for each mean. Most means are far below 1, so
 * successive calls take adjacent intervals of one Poisson process, and an empty interval costs a subtraction. Small
 * means use tables of quantiles, and large means a normal variate with the Cornish-Fisher correction for skewness.
 */
final class PoissonSampler {
    private static final double MAX_SPARSE_MEAN = 0.25;
    private static final int MAX_TABULATED_MEAN = 16;
    private static final int ROWS_PER_UNIT = 16;
    private static final int QUANTILE_COUNT = 1024;
    private static final byte[] QUANTILES = createQuantiles();

    private final SplittableRandom random;
    private double distanceToNextEvent;

    PoissonSampler(SplittableRandom random) {
        this.random = random;
        distanceToNextEvent = random.nextExponential();
    }

    long draw(double mean) {
        if (mean >= MAX_SPARSE_MEAN) {
            return mean < MAX_TABULATED_MEAN ? drawSmall(mean) : drawLarge(mean);
        }
        long count = 0;
        for (distanceToNextEvent -= mean; distanceToNextEvent < 0; count++) {
            distanceToNextEvent += random.nextExponential();
        }
        return count;
    }

    private int drawSmall(double mean) {
        long bits = random.nextLong();
        int quantile = (int) bits & (QUANTILE_COUNT - 1);
        if (quantile == QUANTILE_COUNT - 1) { // The outliers, which a table would cut off, break the rules of sites.
            return invertDistribution(mean, (quantile + random.nextDouble()) / QUANTILE_COUNT);
        }
        // Randomised rounding between two rows keeps the mean unbiased.
        int row = ((int) (mean * (ROWS_PER_UNIT << 16)) + (int) (bits >>> 48)) >> 16;
        return QUANTILES[row * QUANTILE_COUNT + quantile];
    }

    private long drawLarge(double mean) {
        double normal = random.nextGaussian();
        return Math.max(0, (long) (mean + Math.sqrt(mean) * normal + (normal * normal - 1) * (1.0 / 6) + 0.5));
    }

    private static int invertDistribution(double mean, double uniform) {
        double probability = Math.exp(-mean);
        int value = 0;
        for (double remaining = uniform - probability; remaining > 0 && probability > 0; remaining -= probability) {
            probability *= mean / ++value;
        }
        return value;
    }

    private static byte[] createQuantiles() {
        var quantiles = new byte[(MAX_TABULATED_MEAN * ROWS_PER_UNIT + 1) * QUANTILE_COUNT];
        for (int index = 0; index < quantiles.length; index++) {
            int row = index / QUANTILE_COUNT;
            quantiles[index] = (byte)
                    invertDistribution((double) row / ROWS_PER_UNIT, (index % QUANTILE_COUNT + 0.5) / QUANTILE_COUNT);
        }
        return quantiles;
    }
}
