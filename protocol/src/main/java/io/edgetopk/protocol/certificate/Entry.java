package io.edgetopk.protocol.certificate;

import io.edgetopk.protocol.Key;

/**
 * One tracked key of a certificate. Its estimate is a line through the anchor, the last exact count that the site
 * reported. The last three components are its {@link Rule}, inlined so that the compiler can avoid allocating an entry.
 *
 * @param handle positive, and never reused within a certificate stream
 * @param anchorWatermark the watermark of that count, or {@link #UNREPORTED} between a plan and its report
 * @param slope the key's expected {@link FixedPointRatio} of the site's next events
 */
public record Entry(
        int handle,
        Key key,
        long anchorWatermark,
        long anchorCount,
        long slope,
        int guard,
        int predecessor,
        int slack) {
    private static final long UNREPORTED = -1;

    /** The gain of the slope filter for a residual that Poisson noise explains. */
    private static final double MIN_GAIN = 0.15;

    /** The squared residual, in Poisson variances, at which the gain is halfway to 1. */
    private static final double SURPRISE = 3;

    Entry(int handle, Key key, long anchorWatermark, long anchorCount, long slope, Rule rule) {
        this(handle, key, anchorWatermark, anchorCount, slope, rule.guard(), rule.predecessor(), rule.slack());
    }

    static Entry createUnreported(int handle, Key key) {
        return new Entry(handle, key, UNREPORTED, 0, 0, Rule.LOCAL);
    }

    public boolean isReported() {
        return anchorWatermark != UNREPORTED;
    }

    public boolean isWatched() {
        return guard != SlackLevel.LOCAL;
    }

    public Rule getRule() {
        return new Rule(guard, predecessor, slack);
    }

    long estimateAt(long watermark) {
        return anchorCount + FixedPointRatio.multiply(slope, watermark - anchorWatermark);
    }

    /**
     * Returns this entry with a new anchor. The slope is never sent: both ends move it toward the observed one, the
     * further the less noise explains the difference. Java's floating point gives both the same result.
     */
    public Entry withAnchor(long watermark, long count) {
        return new Entry(handle, key, watermark, count, computeSlope(watermark, count), guard, predecessor, slack);
    }

    private long computeSlope(long watermark, long count) {
        if (!isReported()) {
            return FixedPointRatio.divide((double) count, (double) watermark);
        }
        long eventCount = watermark - anchorWatermark;
        double expected = FixedPointRatio.toDouble(slope) * eventCount;
        double residual = count - anchorCount - expected;
        double squared = residual * residual;
        double gain = MIN_GAIN + (1 - MIN_GAIN) * squared / (squared + SURPRISE * (expected + 1));
        return eventCount == 0 ? slope : FixedPointRatio.divide(expected + gain * residual, (double) eventCount);
    }
}
