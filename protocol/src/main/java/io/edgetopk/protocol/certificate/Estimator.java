package io.edgetopk.protocol.certificate;

import io.edgetopk.protocol.Key;
import io.edgetopk.protocol.codec.Doubles;
import java.util.Arrays;
import java.util.List;

/**
 * How an entry's estimate and deviation follow the reported counts.
 *
 * <p>Reports are residuals against estimates that both ends compute, so every constant and formula here is part of the
 * wire format and of the replicated log. Any change needs a new {@code FormatVersion}; the golden files
 * of the tests fail otherwise. Java's floating point gives both ends the same results.
 */
final class Estimator {
    /** The multiple of the deviation that each {@link SlackLevel} stands for. */
    static final double[] SLACK_MULTIPLES = {
        0, 0x1p-14, 0x1p-12, 0x1p-10, 0x1p-8, 0x1p-6, 0x1p-4, 0.25, 0.5, 1, 2, 2, 3, 4, 5, 6.5, 8, 11, 16, 22, 32, 45,
        64, 128, 256
    };

    /** The guard of an unwatched key is the planned border divided by this. */
    static final int LOCAL_GUARD_DIVISOR = 8;

    /** A small border's guard is at least this many deviations of a count of its size. Above the second, that adds nothing. */
    static final double BORDER_NOISE_DEVIATIONS = 1.5;

    static final long MAX_NOISY_BORDER = 400;

    /** A border is 1 from this fraction on. The fractions sum to at most 0.625 of the k-th count, so the borders stay below it. */
    static final double MIN_FIRST_BORDER = 0.65;

    /** A count that has left its guard is rounded by at most the guard divided by this. */
    static final int GUARD_PER_ROUNDING_ERROR = 3;

    /** A count that is this many steps beyond the first outside its guard is not rounded. */
    static final int MIN_JUMP_STEPS = 3;

    /** A value times this, rounded down to a power of two, equals the value on average. */
    static final double POWER_OF_TWO_BIAS = 1.39;

    /** The Golomb divisor of a residual, in deviations. Normal noise is coded shortest near this value. */
    static final double DIVISOR_DEVIATIONS = 1.4;

    /**
     * The gain of the slope filter for a residual that noise explains, for each deviation of growth and each tick, up to the
     * second value. It is the Kalman gain of a rate that changes by this fraction in a tick.
     */
    private static final double GAIN_PER_DEVIATION = 0.045;

    private static final double MAX_DRIFT_GAIN = 0.35;

    /** The fourth power of the residual, in deviations, at which the gain is halfway to 1. */
    private static final double HALF_GAIN_FOURTH_POWER = 150;

    /** A key has stopped if it gains nothing where this many events were expected, or in this many ticks. */
    private static final double MIN_STOPPED_EVENTS = 5;

    private static final double MIN_STOPPED_TICKS = 8;

    /** A rounded count shows that only if the expected growth is this many times the rounding errors. */
    private static final double MIN_STOPPED_ERRORS = 6;

    /** At an expiry, a constant count shows that only if the expected growth is this many times the expected loss. */
    private static final double MIN_STOPPED_GROWTH_PER_EXPIRY = 4;

    /** A count of fewer events often stays constant by chance, so it may still lose some with the next pane. */
    private static final double MIN_DENSE_EVENTS = 20;

    /** One pane with fewer events of a key predicts the next worse than the mean share does. */
    private static final double MIN_SHARE_EVENTS = 10;

    /** The least gain of the filter of a key's share of expired weight. */
    private static final double EXPIRY_GAIN = 0.3;

    /** The relative errors of a slope, of a share of expired weight, and of the mean share in its place. */
    private static final double RATE_ERROR = 0.05;

    private static final double EXPIRY_ERROR = 0.1;
    private static final double UNKNOWN_EXPIRY_ERROR = 0.5;

    /** An expiry is as noisy as this part of the mean share at least. */
    private static final double MIN_EXPIRY_NOISE = 0.05;

    /** An exact key's count is in every report if it expects this many events. A rarer key's index is cheaper. */
    static final double MIN_DUE_EVENTS = 1.0 / 32;

    /** How many exact counts a rising or constant key gets unasked. They cost about as much as one plan. */
    static final int EXACT_REPORT_ALLOWANCE = 30;

    /** A key that takes more ticks than the first value to gain the border leaves time for a plan. It gets the second, to learn its slope. */
    private static final double MAX_RISING_TICKS = 16;

    private static final int SLOW_KEY_ALLOWANCE = 1;

    /** A key also gets the allowance if its rate has changed by this share, beyond this much noise. */
    static final double RATE_JUMP_SHARE = 0.75;

    static final double RATE_JUMP_DEVIATIONS = 3;

    /** A tick before it was added, a rising key is assumed to have had this share of the border. */
    static final double RISING_START_SHARE = 0.75;

    /** The rate of a key with an allowance changes by about this fraction in a tick. */
    static final double RISING_RATE_CHANGE = 0.25;

    /** A weighted key's dispersion is the mean of about this many samples. */
    static final int DISPERSION_SAMPLE_COUNT = 7;

    /**
     * The scale of a report's code is a running mean of its residuals. The assumed scale counts as the first
     * of these numbers of samples, the mean covers at most the second, and a sample is at most this multiple of it.
     */
    static final int SCALE_PRIOR_SAMPLES = 6;

    static final int SCALE_MAX_SAMPLES = 32;
    static final double SCALE_MAX_STEP = 6;

    /** A hash of the constants and of sample results. It is part of each digest. */
    static final long FINGERPRINT = computeFingerprint();

    private Estimator() {}

    /** Anchors {@code entry} of {@code draft} at {@code count}. */
    static void anchorEntry(Entry entry, Certificate draft, long count) {
        if (entry.isReported()) {
            updateEntry(entry, draft, count);
        } else {
            startEntry(entry, draft.coverage(), count, 0);
        }
    }

    /**
     * Gives {@code entry} its first anchor.
     *
     * @param risingSlope the slope of a rising key, or 0 for a steady key, whose slope is its share of the total
     */
    static void startEntry(Entry entry, Coverage coverage, long count, long risingSlope) {
        double meanWeight = coverage.progress() / Math.max(1.0, (double) (coverage.watermark() - coverage.first() + 1));
        // Most keys with one event never have a second.
        long steadySlope = count == 1 ? 0 : FixedPointRatio.divide((double) count, (double) coverage.total());
        entry.setEstimate(
                coverage.progress(),
                count,
                risingSlope > 0 ? risingSlope : steadySlope,
                risingSlope > 0 ? EXACT_REPORT_ALLOWANCE : 0,
                coverage.weighted() ? (float) Math.max(1, meanWeight) : 1,
                0);
        entry.setDetails(risingSlope > 0 ? 0 : Entry.UNKNOWN_SHARE, 0);
    }

    /**
     * Gives {@code entry} of {@code draft} a new anchor. The slope and the share of expired weight are never sent:
     * each moves toward the observed one, the further the less noise explains the difference.
     */
    private static void updateEntry(Entry entry, Certificate draft, long count) {
        Coverage coverage = draft.coverage();
        long elapsed = coverage.progress() - entry.anchorProgress();
        double expected = getExpectedGrowth(entry, draft);
        double residual = count - entry.anchorCount() - expected;
        double expired = draft.getExpectedExpiry(entry);
        double growthVariance = entry.dispersion() * expected;
        double expiryVariance = getExpiryVariance(entry, draft);
        long error = draft.getRoundingError(entry, count);
        long errorSum = error + entry.getAnchorError();
        double roundingVariance = getRoundingVariance(error) + getRoundingVariance(entry.getAnchorError());
        double variance =
                growthVariance + expiryVariance + roundingVariance + (double) entry.dispersion() * entry.dispersion();
        // A count that has drifted out of its guard shows nothing about the last pane.
        boolean showsExpiry = expiryVariance > 0 && Math.abs(residual) >= 2.0 * draft.getGuardWidth(entry);
        boolean isSparse = count < MIN_DENSE_EVENTS * entry.dispersion();
        double growthPart = showsExpiry ? growthVariance / (growthVariance + expiryVariance) : 1;
        double surprise = residual * residual / variance;
        double surpriseGain = surprise * surprise / (surprise * surprise + HALF_GAIN_FOURTH_POWER);

        long slope = entry.slope();
        int allowance = entry.exactAllowance();
        double dispersion = entry.dispersion();
        int sampleCount = entry.dispersionSampleCount();
        double tickCount = (double) elapsed / Math.max(1, draft.progressPerTick());
        boolean hasStopped = Math.abs(count - entry.anchorCount() - expired) <= errorSum + 0.5
                && (slope == 0 || MIN_STOPPED_ERRORS * errorSum <= expected)
                && (MIN_STOPPED_GROWTH_PER_EXPIRY * expired <= expected || (slope == 0 && !isSparse))
                && (slope == 0 || expected >= MIN_STOPPED_EVENTS * dispersion || tickCount > MIN_STOPPED_TICKS);
        if (elapsed > 0 && hasStopped) {
            slope = 0;
            allowance = EXACT_REPORT_ALLOWANCE;
        } else if (elapsed > 0) {
            double driftGain =
                    GAIN_PER_DEVIATION * Math.sqrt(Doubles.max(1, expected / dispersion)) * Doubles.max(1, tickCount);
            double gain = Doubles.min(
                    1, Doubles.max(Doubles.min(MAX_DRIFT_GAIN, driftGain), elapsed / (coverage.total() + 1.0)));
            gain += (1 - gain) * surpriseGain;
            slope = FixedPointRatio.divide(expected + gain * residual * growthPart, (double) elapsed);
            // A repair is beyond its guard however it is rounded, but a step can be all of a due count's residual.
            double change = Math.abs(residual)
                    - RATE_JUMP_DEVIATIONS * Math.sqrt(Doubles.max(0, variance - roundingVariance))
                    - (entry.guard() <= SlackLevel.MAX_STEP ? errorSum : 0);
            boolean hasJumped = change > RATE_JUMP_SHARE * Doubles.max(expected, expected + residual);
            allowance = hasJumped && allowance == 0
                    ? chooseAllowance(draft, (expected + residual) / Doubles.max(1, tickCount))
                    : Math.max(0, allowance - 1);
            if (coverage.weighted()) {
                sampleCount = Math.min(DISPERSION_SAMPLE_COUNT, sampleCount + 1);
                // Without the last term, coarse steps and a rising key's changes of rate would raise the dispersion.
                double otherVariance = roundingVariance + getGrowthVariance(entry, expected) - growthVariance;
                double sample = residual
                        * residual
                        / Doubles.max(1, expected + expired + Math.abs(residual) + otherVariance / dispersion);
                dispersion = Doubles.max(
                        1, dispersion + (sample - dispersion) * (sampleCount == 1 ? 1 : growthPart) / sampleCount);
            }
        }
        double expiryShare = entry.expiryShare();
        boolean keepsMeanShare =
                expiryShare == Entry.UNKNOWN_SHARE && surpriseGain < 0.5 && expired < MIN_SHARE_EVENTS * dispersion;
        if (elapsed > 0 && hasStopped && !isSparse) {
            expiryShare = 0;
        } else if (showsExpiry && !keepsMeanShare && draft.getExpiredWeight() > 0) {
            double gain = expiryShare == Entry.UNKNOWN_SHARE ? 1 : EXPIRY_GAIN + (1 - EXPIRY_GAIN) * surpriseGain;
            expiryShare = Doubles.max(
                    0, Doubles.min(1, (expired - gain * residual * (1 - growthPart)) / draft.getExpiredWeight()));
        }
        entry.setEstimate(coverage.progress(), count, slope, allowance, (float) dispersion, sampleCount);
        entry.setDetails(expiryShare, error);
    }

    private static int chooseAllowance(Certificate draft, double growthPerTick) {
        return growthPerTick * MAX_RISING_TICKS >= draft.getPlannedBorder()
                ? EXACT_REPORT_ALLOWANCE
                : SLOW_KEY_ALLOWANCE;
    }

    /** Subtracts from {@code entry} its expected part of {@code expiredWeight}, which is {@code expiredShare} of the total. */
    static void subtractExpired(Entry entry, long progress, long expiredWeight, long expiredShare) {
        if (expiredShare > FixedPointRatio.ONE / 2) {
            // A period has ended, which takes every key's count.
            entry.setDetails(Entry.UNKNOWN_SHARE, entry.getAnchorError());
        }
        long estimate = Math.max(0, entry.estimateAt(progress));
        long expired = entry.expiryShare() == Entry.UNKNOWN_SHARE
                ? FixedPointRatio.multiply(expiredShare, estimate)
                : Math.round((double) entry.expiryShare() * expiredWeight);
        entry.setAnchorCount(entry.anchorCount() - Math.min(expired, estimate));
        if (expired > estimate) {
            entry.setDetails((double) estimate / expiredWeight, entry.getAnchorError());
        }
    }

    /** Returns the weight that the key is expected to have gained since its anchor. */
    static double getExpectedGrowth(Entry entry, Certificate draft) {
        return FixedPointRatio.toDouble(entry.slope())
                * Math.max(0, draft.coverage().progress() - entry.anchorProgress());
    }

    /** Returns the variance of a count that is anywhere within {@code error} of the reported one. */
    static double getRoundingVariance(long error) {
        return error * (error + 1.0) * (1.0 / 3);
    }

    static double getGrowthVariance(Entry entry, double growth) {
        double rateError = (entry.exactAllowance() > 0 ? RISING_RATE_CHANGE : RATE_ERROR) * growth;
        return growth * entry.dispersion() + rateError * rateError;
    }

    /** Even a key that lost nothing in the last pane may lose the mean share of its count in this one. */
    static double getExpiryVariance(Entry entry, Certificate draft) {
        if (draft.expiredShare() == 0) {
            return 0;
        }
        double expired = draft.getExpectedExpiry(entry);
        double meanShare = FixedPointRatio.toDouble(draft.expiredShare()) * draft.getEstimate(entry);
        double rateError = (entry.expiryShare() == Entry.UNKNOWN_SHARE ? UNKNOWN_EXPIRY_ERROR : EXPIRY_ERROR) * expired;
        return Doubles.max(expired, MIN_EXPIRY_NOISE * meanShare) * entry.dispersion() + rateError * rateError;
    }

    /** Returns {@code digest} extended by {@code value}. Every bit of the result depends on every bit of both. */
    static long extendDigest(long digest, long value) {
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
            BORDER_NOISE_DEVIATIONS,
            MIN_FIRST_BORDER,
            MIN_DUE_EVENTS,
            MIN_STOPPED_GROWTH_PER_EXPIRY,
            MIN_DENSE_EVENTS,
            MIN_SHARE_EVENTS,
            DIVISOR_DEVIATIONS,
            RISING_RATE_CHANGE,
            GUARD_PER_ROUNDING_ERROR,
            MAX_RISING_TICKS,
            SLOW_KEY_ALLOWANCE,
            MIN_JUMP_STEPS,
            POWER_OF_TWO_BIAS,
            SlackLevel.MIN_SILENT_AT_EXPIRY,
            SlackLevel.MIN_ROUNDED_DEVIATION,
            SCALE_PRIOR_SAMPLES,
            SCALE_MAX_SAMPLES,
            SCALE_MAX_STEP
        }) {
            digest = extendDigest(digest, Double.doubleToLongBits(constant));
        }
        Entry entry = EntryList.create(new Key[] {Key.of("k")}, RowPool.NONE).get(0);
        entry.setUnreported(1, SlackLevel.LOCAL);
        startEntry(entry, Coverage.createAllTime(1000), 10, FixedPointRatio.ONE / 50);
        Certificate draft = Certificate.EMPTY;
        for (long step = 2; step < 12; step++) {
            Coverage coverage =
                    new Coverage(1, step, 1000 * step, 1000 * step - 300 * (step / 2), true, false, 0, 0, List.of());
            draft = draft.advanceTo(coverage, 1000);
            subtractExpired(entry, coverage.progress(), 300 * (step % 2), draft.expiredShare());
            updateEntry(entry, draft, 7 * step * step);
            digest = entry.addToDigest(
                    digest + Double.doubleToLongBits(getGrowthVariance(entry, 9) + getExpiryVariance(entry, draft)));
        }
        return digest;
    }
}
