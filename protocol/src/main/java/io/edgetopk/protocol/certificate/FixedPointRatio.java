package io.edgetopk.protocol.certificate;

import io.edgetopk.protocol.codec.Doubles;

/** Ratios in 0..1 in fixed point. Both ends of a link use these functions, so they round alike. */
public final class FixedPointRatio {
    private static final int FRACTION_BITS = 48;

    public static final long ONE = 1L << FRACTION_BITS;

    private FixedPointRatio() {}

    /** Returns {@code floor(share * total)}. */
    public static long multiply(long share, long total) {
        return Math.multiplyHigh(share, total) << (Long.SIZE - FRACTION_BITS) | (share * total) >>> FRACTION_BITS;
    }

    public static double toDouble(long share) {
        return (double) share / ONE;
    }

    /** Returns {@code count / total}, limited to {@code 0..ONE}, or 0 if {@code total} is 0. */
    public static long divide(double count, double total) {
        return total <= 0 ? 0 : (long) (Doubles.max(0, Doubles.min(1, count / total)) * ONE);
    }
}
