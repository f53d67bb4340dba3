package io.edgetopk.protocol.planner;

import io.edgetopk.protocol.certificate.SlackLevel;

/** Rough costs in wire bytes for an average site, with which the planner compares its options. */
final class CostModel {
    /** A message with its TLS record, TCP/IP header and ACK takes 130 bytes. The rest is a charge on messages. */
    static final double PLAN_BYTES = 200;

    static final double ASSIGNMENT_BYTES = 1.5;

    static final double KEY_COMPRESSION_RATIO = 0.5;

    private static final double REPAIR_BYTES = 1.6;

    private CostModel() {}

    /** Returns the expected report bytes a tick for a key with the given guard. */
    static double estimateBytesPerTick(Trend trend, int guard, int siteCount) {
        double deviation = trend.deviationSum / siteCount;
        if (guard == SlackLevel.EXACT) {
            // The entropy of a normal residual, or one repair an event for a rare key.
            return deviation < 1 ? deviation * deviation * REPAIR_BYTES : (Math.log(deviation) / Math.log(2) + 2.8) / 8;
        }
        double multiple = SlackLevel.getMultiple(guard);
        double noiseExits = 1.3 / ((multiple + 0.6) * (multiple + 0.6));
        double driftExits = Math.cbrt(getSquaredDrift(trend) / (multiple * multiple));
        return REPAIR_BYTES * Math.min(1, Math.max(noiseExits, driftExits)) * Math.min(1, deviation * deviation * 4);
    }

    /** Returns the squared change of a site's rate in one tick, in deviations. */
    private static double getSquaredDrift(Trend trend) {
        return trend.deviationSum == 0 ? 0 : trend.accelerationVariance / (trend.deviationSum * trend.deviationSum);
    }
}
