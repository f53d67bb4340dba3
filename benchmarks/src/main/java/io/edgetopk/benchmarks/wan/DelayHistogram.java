package io.edgetopk.benchmarks.wan;

/** The distribution of the delays of events that arrive at a constant rate, so that weight is measured in seconds. */
final class DelayHistogram {
    private static final double BUCKET_SECONDS = 0.005;

    /** The last bucket is unbounded. */
    private final double[] weights = new double[2_000];

    private double totalWeight;
    private double maxSeconds;

    /** Adds events whose delays are spread evenly from {@code lowSeconds} to {@code highSeconds}. */
    void addUniform(double lowSeconds, double highSeconds) {
        maxSeconds = Math.max(maxSeconds, highSeconds);
        totalWeight += highSeconds - lowSeconds;
        double fromSeconds = lowSeconds;
        int bucket = Math.min((int) (lowSeconds / BUCKET_SECONDS), weights.length - 1);
        for (; fromSeconds < highSeconds; bucket++) {
            double toSeconds =
                    bucket == weights.length - 1 ? highSeconds : Math.min(highSeconds, (bucket + 1) * BUCKET_SECONDS);
            weights[bucket] += toSeconds - fromSeconds;
            fromSeconds = toSeconds;
        }
    }

    double getMaxSeconds() {
        return maxSeconds;
    }

    /** Returns an upper bound of the delay below which the share {@code quantile} of the events lies. */
    double getQuantileSeconds(double quantile) {
        double cumulative = 0;
        for (int bucket = 0; bucket < weights.length - 1; bucket++) {
            cumulative += weights[bucket];
            if (cumulative >= quantile * totalWeight) {
                return Math.min(maxSeconds, (bucket + 1) * BUCKET_SECONDS);
            }
        }
        return maxSeconds;
    }
}
