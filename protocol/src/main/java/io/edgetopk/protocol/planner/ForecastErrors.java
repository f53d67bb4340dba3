package io.edgetopk.protocol.planner;

import io.edgetopk.protocol.Key;
import io.edgetopk.protocol.certificate.Certificate;
import io.edgetopk.protocol.certificate.VerificationResult.Bounds;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Measures how often a ranked key ends a tick far from its projection, as when an object is new or is replaced. Such a <i>jump</i> can
 * end within the slack of any key, whatever gaps that key has had.
 */
final class ForecastErrors {
    /** The rate is the mean of about this many ticks. */
    private static final int MAX_SAMPLE_COUNT = 30;

    /** Until it is measured, this many keys are assumed to jump in a tick, for each rank. That counts as so many samples. */
    private static final double PRIOR_JUMPS_PER_RANK = 0.002;

    private static final int PRIOR_SAMPLE_COUNT = 5;

    /** An error is a jump as far as it exceeds this many deviations of a neighbor's projection. */
    private static final double JUMP_DEVIATIONS = 3;

    /** The mean magnitude of an error, in deviations. */
    private static final double MEAN_ERROR_DEVIATIONS = 0.75;

    private static final double MIN_SCALE = 1;
    private static final double MAX_SCALE = 4;

    private Map<Key, Trend> previousTrends = Map.of();
    private double previousProgress;

    /** The weight that has ever expired. It is only compared, so it may overflow. */
    private long previousExpired;

    private double previousProgressPerTick;
    private double jumpsPerRank = PRIOR_JUMPS_PER_RANK;
    private double scale = 1;
    private int sampleCount = PRIOR_SAMPLE_COUNT;

    /** Returns the mean distance between the ranked keys around {@code index}. */
    static double getSpacing(List<Trend> trends, int index) {
        int first = Math.max(0, index - 3);
        int last = Math.min(trends.size() - 1, index + 3);
        return first == last
                ? Double.POSITIVE_INFINITY
                : Math.max(1, (trends.get(first).estimate - trends.get(last).estimate) / (last - first));
    }

    /** Returns the probability that a key jumps into one given gap of the ranking in a tick. */
    double getJumpsPerRank() {
        return jumpsPerRank;
    }

    /** Returns the factor by which the errors of a tick exceed {@link Trend#getUncertainty}. */
    double getScale() {
        return scale;
    }

    /** Takes a sample if about one tick has passed, and no pane has expired in it. */
    void update(PlannerInput input, Map<Key, Trend> trends) {
        double progress = 0;
        double progressPerTick = 0;
        long expired = 0;
        for (Certificate certificate : input.getReachableCertificates()) {
            progress += (double) certificate.coverage().progress();
            progressPerTick += (double) certificate.progressPerTick();
            expired +=
                    certificate.coverage().progress() - certificate.coverage().total();
        }
        double ticks = (progress - previousProgress) / Math.max(1, previousProgressPerTick);
        List<Bounds> ranking = input.reachableResult().getRanking();
        if (ticks > 0.5 && ticks < 1.5 && expired == previousExpired && !ranking.isEmpty()) {
            List<Trend> ranked = ranking.stream()
                    .map(bounds -> Objects.requireNonNull(trends.get(bounds.key())))
                    .toList();
            sampleCount = Math.min(MAX_SAMPLE_COUNT, sampleCount + 1);
            addSample(ranked, ticks);
        }
        previousTrends = trends;
        previousProgress = progress;
        previousExpired = expired;
        previousProgressPerTick = progressPerTick;
    }

    /** A jump that is shorter than the gaps counts by the probability that it has reached another key. */
    private void addSample(List<Trend> ranked, double ticks) {
        double jumpCount = 0;
        double scaleSum = scale;
        int scaleCount = 1;
        for (int index = 0; index < ranked.size(); index++) {
            Trend trend = ranked.get(index);
            Trend previous = previousTrends.get(trend.key);
            if (previous == null) {
                jumpCount++;
                continue;
            }
            Trend neighbor = ranked.get(index > 0 ? index - 1 : Math.min(1, ranked.size() - 1));
            double error = Math.abs(trend.estimate - previous.estimate - previous.growth * ticks);
            double uncertainty = previous.getUncertainty(1, 0, 0);
            double noise = Math.max(
                    Math.sqrt(previous.variance), scale * Math.min(uncertainty, neighbor.getUncertainty(1, 0, 0)));
            jumpCount += Math.min(1, Math.max(0, error - JUMP_DEVIATIONS * noise) / getSpacing(ranked, index));
            if (uncertainty > 0) {
                scaleSum += Math.min(error / uncertainty, JUMP_DEVIATIONS * scale) / MEAN_ERROR_DEVIATIONS;
                scaleCount++;
            }
        }
        jumpsPerRank += (jumpCount / ranked.size() - jumpsPerRank) / sampleCount;
        scale = Math.max(MIN_SCALE, Math.min(MAX_SCALE, scale + (scaleSum / scaleCount - scale) / sampleCount));
    }
}
