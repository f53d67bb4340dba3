package io.edgetopk.benchmarks.wan.traffic;

import java.util.SplittableRandom;

/** A log-normal factor with mean 1 whose logarithm is a stationary Ornstein-Uhlenbeck process. */
final class MeanRevertingWalk {
    private final double sigma;
    private final double timeConstantSeconds;
    private double logarithm;

    MeanRevertingWalk(double sigma, double timeConstantSeconds, SplittableRandom random) {
        this.sigma = sigma;
        this.timeConstantSeconds = timeConstantSeconds;
        this.logarithm = sigma * random.nextGaussian();
    }

    /** Returns the factor {@code seconds} after the previous call. */
    double advance(double seconds, SplittableRandom random) {
        double retention = Math.exp(-seconds / timeConstantSeconds);
        logarithm = retention * logarithm + sigma * Math.sqrt(1 - retention * retention) * random.nextGaussian();
        return Math.exp(logarithm - sigma * sigma / 2);
    }
}
