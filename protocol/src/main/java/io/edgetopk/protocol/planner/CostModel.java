package io.edgetopk.protocol.planner;

import io.edgetopk.protocol.certificate.SlackLevel;

/** Rough costs in wire bytes for an average site, with which the planner compares its options. */
final class CostModel {
    /** A datagram takes 45 bytes, and 130 on TLS. The rest is a charge on messages and on the rounds that short horizons cause. */
    static final double PLAN_BYTES = 200;

    /** A gap between handles and a slack level, and in some cases a predecessor. */
    static final double ASSIGNMENT_BYTES = 1.5;

    /** Of URL paths under DEFLATE. */
    static final double KEY_COMPRESSION_RATIO = 0.5;

    /** An index and a residual, for unit weights. */
    private static final double REPAIR_BYTES = 1.6;

    /** What a residual takes beyond the logarithm of its deviation: 2.05 bits of entropy, and the code's loss. */
    private static final double RESIDUAL_EXTRA_BITS = 2.3;

    /** What a rounded residual takes beyond its precision. */
    private static final double ROUNDED_EXTRA_BITS = 1.8;

    /** A random walk that is sampled once a tick leaves a guard of m deviations after about (m + 0.6)^2 ticks. */
    private static final double GUARD_OVERSHOOT = 0.6;

    /** The error of the slope makes such exits this much more frequent. */
    private static final double SLOPE_ERROR_EXITS = 1.3;

    /** A key with fewer than one event in this many ticks needs proportionally fewer repairs. */
    private static final double RARE_KEY_TICKS = 4;

    private CostModel() {}

    /** Returns the expected report bytes a tick for a key with the given guard. */
    static double estimateBytesPerTick(Trend trend, int guard, int siteCount, int precisionBits) {
        double deviation = trend.deviationSum / siteCount;
        double dispersion = trend.getDispersion();
        double eventsPerTick = (deviation / dispersion) * (deviation / dispersion);
        double repairBytes = REPAIR_BYTES + (precisionBits > 0 ? 0 : computeLog2(dispersion) / Byte.SIZE);
        double maxExactBits = precisionBits > 0 ? precisionBits + ROUNDED_EXTRA_BITS : Double.MAX_VALUE;
        if (guard == SlackLevel.EXACT) {
            // A rare key takes about the entropy of its events, and any other that of a normal distribution.
            double bits = eventsPerTick < 1
                    ? eventsPerTick
                            * (computeLog2(dispersion / Math.max(eventsPerTick, Double.MIN_NORMAL))
                                    + RESIDUAL_EXTRA_BITS)
                    : computeLog2(deviation) + RESIDUAL_EXTRA_BITS;
            return trend.isShared ? 0 : Math.min(bits, maxExactBits) / Byte.SIZE;
        }
        double multiple = SlackLevel.getMultiple(guard);
        double noiseExits = SLOPE_ERROR_EXITS / ((multiple + GUARD_OVERSHOOT) * (multiple + GUARD_OVERSHOOT));
        double driftExits = Math.cbrt(getSquaredDrift(trend) / (multiple * multiple));
        return repairBytes
                * Math.min(1, Math.max(noiseExits, driftExits))
                * Math.min(1, eventsPerTick * RARE_KEY_TICKS);
    }

    /** Returns the squared change of a site's rate in one tick, in deviations. */
    private static double getSquaredDrift(Trend trend) {
        return trend.deviationSum == 0
                ? 0
                : trend.getAccelerationVariance() / (trend.deviationSum * trend.deviationSum);
    }

    private static double computeLog2(double value) {
        return Math.log(value) / Math.log(2);
    }
}
