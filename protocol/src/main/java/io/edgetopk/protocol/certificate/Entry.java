package io.edgetopk.protocol.certificate;

import io.edgetopk.protocol.Key;

/**
 * One tracked key of a certificate. Its estimate is a line through the anchor, the last exact count that the site
 * reported. The last three components are its {@link Rule}, inlined so that the compiler can avoid allocating an entry.
 *
 * @param handle positive, and never reused within a certificate stream
 * @param anchorProgress the progress at that count, or {@link #UNREPORTED} between a plan and its report
 * @param anchorCount less what is expected to have expired since, so it can be negative
 * @param slope the key's expected share of the site's next progress, as a {@link FixedPointRatio}
 * @param exactAllowance how many more counts the site reports unasked. While it is positive, an unwatched key is exact.
 * @param dispersion the variance of the key's growth divided by its mean: 1 for unit weights
 */
public record Entry(
        int handle,
        Key key,
        long anchorProgress,
        long anchorCount,
        long slope,
        int exactAllowance,
        float dispersion,
        int dispersionSampleCount,
        int guard,
        int predecessor,
        int slack) {
    private static final long UNREPORTED = -1;

    static Entry createUnreported(int handle, Key key) {
        return new Entry(handle, key, UNREPORTED, 0, 0, 0, 1, 0, SlackLevel.LOCAL, Rule.NO_PREDECESSOR, 0);
    }

    public boolean isReported() {
        return anchorProgress != UNREPORTED;
    }

    public boolean isWatched() {
        return guard != SlackLevel.LOCAL;
    }

    public Rule getRule() {
        return new Rule(guard, predecessor, slack);
    }

    long estimateAt(long progress) {
        return anchorCount + FixedPointRatio.multiply(slope, progress - anchorProgress);
    }

    Entry withEstimate(long progress, long count, long newSlope, int allowance, float newDispersion, int sampleCount) {
        return new Entry(
                handle,
                key,
                progress,
                count,
                newSlope,
                allowance,
                newDispersion,
                sampleCount,
                guard,
                predecessor,
                slack);
    }

    /** Returns {@code digest} extended by the state of the estimate. */
    long mixInto(long digest) {
        long mixed = Estimator.mix(Estimator.mix(digest, anchorCount), slope);
        return Estimator.mix(
                mixed, ((long) Float.floatToIntBits(dispersion) << Integer.SIZE) + handle + exactAllowance);
    }
}
