package io.edgetopk.protocol.certificate;

import io.edgetopk.protocol.codec.Doubles;

/** By how much one report's residuals exceed their expected size so far. Drift and bursts affect most keys alike. */
final class ScaleFactor {
    /** The mean magnitude of a normal variate, in deviations. */
    private static final double NORMAL_MEAN_MAGNITUDE = 0.8;

    private double value = 1;
    private int sampleCount = Estimator.SCALE_PRIOR_SAMPLES;

    double getValue() {
        return value;
    }

    void addSample(long residual, double deviation) {
        if (deviation >= 1) {
            double sample = Math.abs(residual) / (NORMAL_MEAN_MAGNITUDE * deviation);
            sampleCount = Math.min(Estimator.SCALE_MAX_SAMPLES, sampleCount + 1);
            double error = Doubles.min(sample, Estimator.SCALE_MAX_STEP * value) - value;
            // The next count is decoded with the result, so a multiplication, which is exact for a power of two, saves
            // time.
            value += sampleCount == Estimator.SCALE_MAX_SAMPLES
                    ? error * (1.0 / Estimator.SCALE_MAX_SAMPLES)
                    : error / sampleCount;
        }
    }
}
