package io.edgetopk.protocol.codec;

import java.util.function.DoubleFunction;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;

/**
 * Codes integers that follow a normal or a Poisson distribution, with tails for bursts. There is one table for each
 * quarter of an octave of the parameter. Every constant and formula is part of the wire format.
 */
public final class Distributions {
    /** From this mean on, a normal distribution codes a number of events as well. */
    public static final float MAX_POISSON_MEAN = 16;

    private static final float MIN_POISSON_MEAN = 1f / 64;

    /** At the first deviation nearly every value is 0. Above the second, the low bits are close to uniform. */
    private static final float MIN_DEVIATION = 0.125f;

    private static final float MAX_DEVIATION = 8;

    /** Five times the largest deviation to either side. The last symbol announces a value beyond the table. */
    private static final int SYMBOL_COUNT = 82;

    /** The probability of a value from the wide part of the mixture, and how much wider that part is. */
    private static final double OUTLIER_SHARE = 0.03;

    private static final double OUTLIER_SCALE = 3;
    private static final double ESCAPE_SHARE = 0.003;
    private static final int ESCAPE_ORDER = 6;

    /** A Poisson mean is itself an estimate, with a gamma distribution of this shape. */
    private static final double MEAN_SHAPE = 16;

    /** Leaves the exponent and two bits of a float. */
    private static final int CLASS_SHIFT = 21;

    private static final FrequencyTable[] NORMAL =
            createTables(MIN_DEVIATION, MAX_DEVIATION, Distributions::createNormal);
    private static final FrequencyTable[] POISSON =
            createTables(MIN_POISSON_MEAN, MAX_POISSON_MEAN, Distributions::createPoisson);

    private Distributions() {}

    /** Codes a value with mean 0. Its magnitude is at most 2^60. */
    public static long codeNormal(RangeCoder coder, long value, double deviation) {
        int shift = Math.max(0, Math.min(60, Math.getExponent(2 * deviation / MAX_DEVIATION)));
        long centered = value + (1L << shift >> 1);
        FrequencyTable table = selectTable(NORMAL, MIN_DEVIATION, Doubles.shiftRight(deviation, shift));
        long high = BitReader.fromZigzag(codeSymbol(coder, table, BitWriter.toZigzag(centered >> shift)));
        return (high << shift | coder.codeBits(centered, shift)) - (1L << shift >> 1);
    }

    /** Codes a number of events, which is not negative. */
    public static long codePoisson(RangeCoder coder, long value, double mean) {
        return codeSymbol(coder, selectTable(POISSON, MIN_POISSON_MEAN, mean), value);
    }

    private static long codeSymbol(RangeCoder coder, FrequencyTable table, long value) {
        int escape = table.size() - 1;
        int symbol = coder.codeSymbol(table, (int) Math.min(escape, value));
        return symbol < escape ? symbol : escape + coder.codeUnsigned(value - escape, ESCAPE_ORDER);
    }

    private static FrequencyTable selectTable(FrequencyTable[] tables, float min, double parameter) {
        return tables[Math.max(0, Math.min(tables.length - 1, getClass((float) parameter) - getClass(min)))];
    }

    private static int getClass(float parameter) {
        return Float.floatToRawIntBits(parameter) >> CLASS_SHIFT;
    }

    private static FrequencyTable[] createTables(float min, float max, DoubleFunction<FrequencyTable> factory) {
        return IntStream.range(getClass(min), getClass(max))
                .mapToObj(index -> factory.apply(Float.intBitsToFloat(index << CLASS_SHIFT | 1 << (CLASS_SHIFT - 1))))
                .toArray(FrequencyTable[]::new);
    }

    /** A deviation far below 1 stands for a value that is known, so the wide part shrinks with it. */
    private static FrequencyTable createNormal(double deviation) {
        return createMixture(
                symbol -> StrictMath.exp(-StrictMath.pow((symbol + 1) >> 1, 2) / (2 * deviation * deviation)),
                symbol -> StrictMath.exp(-((symbol + 1) >> 1) / (OUTLIER_SCALE * deviation)));
    }

    /** The narrow part is negative binomial, and the wide part geometric. */
    private static FrequencyTable createPoisson(double mean) {
        double[] weights = new double[SYMBOL_COUNT];
        weights[0] = 1;
        for (int count = 1; count < SYMBOL_COUNT; count++) {
            weights[count] = weights[count - 1] * (count - 1 + MEAN_SHAPE) / count * mean / (mean + MEAN_SHAPE);
        }
        return createMixture(count -> weights[count], count -> StrictMath.pow(1 + 1 / (OUTLIER_SCALE * mean), -count));
    }

    private static FrequencyTable createMixture(IntToDoubleFunction narrow, IntToDoubleFunction wide) {
        double narrowSum = sumWeights(narrow);
        double wideSum = sumWeights(wide);
        return new FrequencyTable(
                SYMBOL_COUNT,
                symbol -> symbol == SYMBOL_COUNT - 1
                        ? ESCAPE_SHARE
                        : narrow.applyAsDouble(symbol) / narrowSum
                                + OUTLIER_SHARE * wide.applyAsDouble(symbol) / wideSum);
    }

    /** Unlike a stream's sum, this one has a specified order and rounding. */
    private static double sumWeights(IntToDoubleFunction weights) {
        double sum = 0;
        for (int symbol = 0; symbol < SYMBOL_COUNT - 1; symbol++) {
            sum += weights.applyAsDouble(symbol);
        }
        return sum;
    }
}
