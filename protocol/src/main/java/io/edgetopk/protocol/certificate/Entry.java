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
 * @param expiryShare the key's expected share of the next weight that expires, or {@link #UNKNOWN_SHARE}
 * @param errorWidth the bit length of the anchor's {@link #getAnchorError() rounding error}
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
        float expiryShare,
        int errorWidth,
        int guard,
        int predecessor,
        int slack) {
    /** Until an expiry has shown more, a key is expected to lose the same part of its count as the total does. */
    static final float UNKNOWN_SHARE = 2;

    /** A share has no sign, and only 10 bits of its fraction, so that {@link EntryList} stores it in 18 bits. */
    static final int SHARE_SHIFT = 13;

    private static final long UNREPORTED = -1;

    static Entry createUnreported(int handle, Key key, int guard) {
        return new Entry(handle, key, UNREPORTED, 0, 0, 0, 1, 0, UNKNOWN_SHARE, 0, guard, Rule.NO_PREDECESSOR, 0);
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
                expiryShare,
                errorWidth,
                guard,
                predecessor,
                slack);
    }

    /** {@code anchorError} is 0 or a power of two. */
    Entry withDetails(double newExpiryShare, long anchorError) {
        float share = Float.intBitsToFloat(Float.floatToIntBits((float) newExpiryShare) >> SHARE_SHIFT << SHARE_SHIFT);
        return new Entry(
                handle,
                key,
                anchorProgress,
                anchorCount,
                slope,
                exactAllowance,
                dispersion,
                dispersionSampleCount,
                share,
                Long.SIZE - Long.numberOfLeadingZeros(anchorError),
                guard,
                predecessor,
                slack);
    }

    /** Returns by how much the count may have differed from the anchor when that was reported. */
    long getAnchorError() {
        return 1L << errorWidth >>> 1;
    }

    /** Returns {@code digest} extended by the state of the estimate. */
    long addToDigest(long digest) {
        long details = (long) (Float.floatToIntBits(expiryShare) ^ Float.floatToIntBits(UNKNOWN_SHARE)) << Integer.SIZE
                | errorWidth;
        long mixed = Estimator.extendDigest(Estimator.extendDigest(digest, anchorCount), slope) + details;
        return Estimator.extendDigest(
                mixed, ((long) Float.floatToIntBits(dispersion) << Integer.SIZE) + handle + exactAllowance);
    }
}
