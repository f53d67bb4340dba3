package io.edgetopk.protocol.codec;

/**
 * Arithmetic for the loops over every count. It gives the results of {@link Math} for all values but NaN and the sign of
 * zero, which cost {@link Math#min} and {@link Math#max} a dozen instructions.
 */
public final class Doubles {
    private static final int SIGNIFICAND_BITS = 52;

    private Doubles() {}

    public static double min(double first, double second) {
        return first < second ? first : second;
    }

    public static double max(double first, double second) {
        return first > second ? first : second;
    }

    /** Returns {@code value / 2^exponent}, for an exponent in 0..62. */
    public static double shiftRight(double value, int exponent) {
        return value * Double.longBitsToDouble((long) (Double.MAX_EXPONENT - exponent) << SIGNIFICAND_BITS);
    }
}
