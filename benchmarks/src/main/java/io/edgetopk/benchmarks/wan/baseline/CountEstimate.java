package io.edgetopk.benchmarks.wan.baseline;

import io.edgetopk.protocol.codec.BitWriter;

/**
 * What both ends of a link expect of one key's growth, as a share of the site's. It follows the formulas and constants
 * of the estimator of release 0.2, and codes residuals in the same Golomb code.
 */
final class CountEstimate {
    private static final double MIN_GAIN = 0.15;
    private static final double HALF_GAIN_SQUARED_RESIDUAL = 3;
    private static final double DIVISOR_DEVIATIONS = 1.4;

    /** The noise is a running mean over about this many residuals, each limited to a multiple of it. */
    private static final double NOISE_SAMPLE_COUNT = 16;

    private static final double MAX_NOISE_STEP = 16;

    private final double eventWeight;
    private double slope;

    /** The variance of a residual over that of Poisson noise, in ticks without and with an expiry. */
    private final double[] noiseFactors = {1, 1};

    CountEstimate(double slope, double eventWeight) {
        this.slope = slope;
        this.eventWeight = eventWeight;
    }

    /**
     * Writes that the count has changed by {@code change} while the site added {@code addedWeight}.
     *
     * @param expiredShare the share of the site's earlier total that has expired meanwhile
     */
    void writeChange(BitWriter message, long change, long addedWeight, long earlierCount, double expiredShare) {
        double growth = slope * (double) addedWeight;
        double expiry = slope == 0 ? 0 : expiredShare * (double) earlierCount;
        double residual = (double) change - growth + expiry;
        double variance = eventWeight * (growth + expiry + (slope == 0 ? 0 : eventWeight)) + 0.25;
        int noiseIndex = expiry > 0 ? 1 : 0;
        writeResidual(message, Math.round(residual), variance * noiseFactors[noiseIndex]);
        double squared = residual * residual;
        if (slope > 0) {
            double sample = Math.min(squared / variance, MAX_NOISE_STEP * noiseFactors[noiseIndex]);
            noiseFactors[noiseIndex] =
                    Math.max(0.5, noiseFactors[noiseIndex] + (sample - noiseFactors[noiseIndex]) / NOISE_SAMPLE_COUNT);
        }
        if (change == 0 && growth > HALF_GAIN_SQUARED_RESIDUAL * eventWeight) {
            slope = 0;
        } else if (addedWeight > 0) {
            double gain = MIN_GAIN + (1 - MIN_GAIN) * squared / (squared + HALF_GAIN_SQUARED_RESIDUAL * variance);
            double growthShare = expiry > 0 ? growth / (growth + expiry) : 1;
            slope = Math.max(0, growth + gain * residual * growthShare) / (double) addedWeight;
        }
    }

    static void writeResidual(BitWriter message, long residual, double variance) {
        message.writeResidual(residual, Math.max(1, Math.round(DIVISOR_DEVIATIONS * Math.sqrt(variance))));
    }

    /** Writes a value of which only the magnitude is known beforehand. */
    static void writeMagnitude(BitWriter message, long value) {
        message.writeBits(0, Long.SIZE - Long.numberOfLeadingZeros(value) + 2);
    }
}
