package io.edgetopk.protocol.certificate;

/** Fractions of a watermark in fixed point. Both ends of a link use these functions, so they round alike. */
public final class FixedPointRatio {
    private static final int FRACTION_BITS = 48;

    public static final long ONE = 1L << FRACTION_BITS;

    private FixedPointRatio() {}

    /** Returns {@code floor(share * eventCount)}. */
    public static long multiply(long share, long eventCount) {
        return Math.multiplyHigh(share, eventCount) << (Long.SIZE - FRACTION_BITS)
                | (share * eventCount) >>> FRACTION_BITS;
    }

    public static double toDouble(long share) {
        return (double) share / ONE;
    }

    /** Returns {@code count / eventCount}, limited to {@code 0..ONE}, or 0 if there are no events. */
    public static long divide(double count, double eventCount) {
        return eventCount <= 0 ? 0 : (long) (Math.max(0, Math.min(1, count / eventCount)) * ONE);
    }
}
