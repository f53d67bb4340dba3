package io.edgetopk.protocol.certificate;

import io.edgetopk.protocol.Key;
import java.util.Arrays;
import java.util.List;

/**
 * How an entry's estimate and deviation follow the reported counts.
 *
 * <p>Reports are residuals against estimates that both ends compute, so every constant and formula here is part of the
 * wire format and of the replicated log. Any change needs a new {@link Certificate#formatVersion()}; the golden files
 * of the tests fail otherwise. Java's floating point gives both ends the same results.
 */
final class Estimator {
    /** The multiple of the deviation that each {@link SlackLevel} stands for. */
    private static final double[] SLACK_MULTIPLES = {0, 2, 3, 4, 5, 6.5, 8, 11, 16, 22, 32, 45, 64, 128, 256};

    /** The guard of an unwatched key is the planned border divided by this. */
    static final int LOCAL_GUARD_DIVISOR = 8;

    /** The Golomb divisor of a residual, in deviations. Normal noise is coded shortest near this value. */
    static final double DIVISOR_DEVIATIONS = 1.4;

    /** The gain of the slope filter for a residual that noise explains. */
    private static final double MIN_GAIN = 0.15;

    /** The squared residual, in variances, at which the gain is halfway to 1. */
    private static final double HALF_GAIN_SQUARED_RESIDUAL = 3;

    /** Version 2: how many exact counts a rising or constant key gets unasked. They cost about as much as one plan. */
    static final int EXACT_REPORT_ALLOWANCE = 30;

    /** Version 2: a key also gets the allowance if its rate has changed by this share, beyond this much noise. */
    private static final double RATE_JUMP_SHARE = 0.75;

    private static final double RATE_JUMP_DEVIATIONS = 3;

    /** Version 2: a tick before it was added, a rising key is assumed to have had this share of the border. */
    static final double RISING_START_SHARE = 0.75;

    /** Version 2: the rate of a key with an allowance changes by about this fraction in a tick. */
    static final double RISING_RATE_CHANGE = 0.25;

    /** Version 2: a weighted key's dispersion is the mean of about this many samples. */
    static final int DISPERSION_SAMPLE_COUNT = 7;

    /** Version 2: watched keys with a guard below this level are exact in the report in which a pane expires. */
    static final int MIN_GUARD_LEVEL_AT_EXPIRY = 8;

    /**
     * Version 2: the scale of a report's code is a running mean of its residuals. The assumed scale counts as the first
     * of these numbers of samples, the mean covers at most the second, and a sample is at most this multiple of it.
     */
    static final int SCALE_PRIOR_SAMPLES = 6;

    static final int SCALE_MAX_SAMPLES = 32;
    static final double SCALE_MAX_STEP = 6;

    /** A hash of the constants and of sample results. It is part of each version 2 digest. */
    static final long FINGERPRINT = computeFingerprint();

    private Estimator() {}

    static double getSlackMultiple(int level) {
        return SLACK_MULTIPLES[level];
    }

    /**
     * Returns {@code entry} with a first anchor.
     *
     * @param risingSlope the slope of a rising key, or 0 for a steady key, whose slope is its share of the total
     */
    static Entry startEntry(Entry entry, Coverage coverage, long count, long risingSlope) {
        double meanWeight = coverage.progress() / Math.max(1.0, (double) (coverage.watermark() - coverage.first() + 1));
        return entry.withEstimate(
                coverage.progress(),
                count,
                risingSlope > 0 ? risingSlope : FixedPointRatio.divide((double) count, (double) coverage.total()),
                risingSlope > 0 ? EXACT_REPORT_ALLOWANCE : 0,
                coverage.weighted() ? (float) Math.max(1, meanWeight) : 1,
                0);
    }

    /**
     * Returns {@code entry} with a new anchor. The slope is never sent: it moves toward the observed one, the further
     * the less noise explains the difference.
     *
     * @param expired what was just subtracted for expired panes. Its error is no reason to change the slope.
     */
    static Entry updateEntry(Entry entry, int formatVersion, Coverage coverage, long count, double expired) {
        long elapsed = coverage.progress() - entry.anchorProgress();
        long slope = entry.slope();
        int allowance = entry.exactAllowance();
        double dispersion = entry.dispersion();
        int sampleCount = entry.dispersionSampleCount();
        if (elapsed > 0 && formatVersion > 1 && count == entry.anchorCount()) {
            slope = 0;
            allowance = EXACT_REPORT_ALLOWANCE;
        } else if (elapsed > 0) {
            double expected = FixedPointRatio.toDouble(slope) * elapsed;
            double residual = count - entry.anchorCount() - expected;
            double squared = residual * residual;
            double variance = dispersion * (expected + expired + dispersion);
            double gain = MIN_GAIN + (1 - MIN_GAIN) * squared / (squared + HALF_GAIN_SQUARED_RESIDUAL * variance);
            slope = FixedPointRatio.divide(
                    expected + gain * residual * (expired > 0 ? expected / (expected + expired) : 1), (double) elapsed);
            double change = Math.abs(residual) - RATE_JUMP_DEVIATIONS * Math.sqrt(variance);
            boolean hasJumped = formatVersion > 1 && change > RATE_JUMP_SHARE * Math.max(expected, expected + residual);
            allowance = hasJumped && allowance == 0 ? EXACT_REPORT_ALLOWANCE : Math.max(0, allowance - 1);
            if (coverage.weighted()) {
                sampleCount = Math.min(DISPERSION_SAMPLE_COUNT, sampleCount + 1);
                double sample = squared / Math.max(1, expected + expired + Math.abs(residual));
                dispersion = Math.max(1, dispersion + (sample - dispersion) / sampleCount);
            }
        }
        return entry.withEstimate(coverage.progress(), count, slope, allowance, (float) dispersion, sampleCount);
    }

    /** Returns {@code entry} less its part of an expired pane. A growing key is expected to lose the mean share. */
    static Entry subtractExpired(Entry entry, long progress, long expiredShare) {
        long expired = entry.slope() == 0
                ? 0
                : FixedPointRatio.multiply(expiredShare, Math.max(0, entry.estimateAt(progress)));
        return entry.withEstimate(
                entry.anchorProgress(),
                entry.anchorCount() - expired,
                entry.slope(),
                entry.exactAllowance(),
                entry.dispersion(),
                entry.dispersionSampleCount());
    }

    /** Returns {@code digest} extended by {@code value}. Every bit of the result depends on every bit of both. */
    static long mix(long digest, long value) {
        long mixed = (digest + value + 1) * 0x9E3779B97F4A7C15L;
        mixed = (mixed ^ (mixed >>> 32)) * 0xBF58476D1CE4E5B9L;
        return mixed ^ (mixed >>> 29);
    }

    private static long computeFingerprint() {
        long digest = Arrays.hashCode(SLACK_MULTIPLES);
        for (double constant : new double[] {
            RISING_START_SHARE,
            RATE_JUMP_SHARE,
            RATE_JUMP_DEVIATIONS,
            LOCAL_GUARD_DIVISOR,
            DIVISOR_DEVIATIONS,
            RISING_RATE_CHANGE,
            MIN_GUARD_LEVEL_AT_EXPIRY,
            SCALE_PRIOR_SAMPLES,
            SCALE_MAX_SAMPLES,
            SCALE_MAX_STEP
        }) {
            digest = mix(digest, Double.doubleToLongBits(constant));
        }
        Entry entry = startEntry(
                Entry.createUnreported(1, Key.of("k")), Coverage.createAllTime(1000), 10, FixedPointRatio.ONE / 50);
        for (long step = 2; step < 12; step++) {
            Coverage coverage = new Coverage(
                    1, step, 1000 * step, 900 * step, true, false, Coverage.NO_WINDOW, Coverage.NO_WINDOW, List.of());
            entry = updateEntry(
                    subtractExpired(entry, coverage.progress(), FixedPointRatio.ONE / 30),
                    2,
                    coverage,
                    7 * step * step,
                    (double) step);
            digest = entry.mixInto(digest);
        }
        return digest;
    }
}
