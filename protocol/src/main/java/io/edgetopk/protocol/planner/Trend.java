package io.edgetopk.protocol.planner;

import io.edgetopk.protocol.Key;

/** One key's sums over the sites, from which the planner projects its total. Rates are per tick. */
final class Trend {
    /** Slopes follow the true growth with about this lag. */
    private static final double SLOPE_LAG_TICKS = 3;

    /** The variance of a slope, relative to that of one tick's growth. */
    private static final double SLOPE_ERROR = 0.1;

    final Key key;

    /** The sum of the estimates and offsets at reachable sites, and that of the entries' upper bounds. */
    double estimate;

    double entryUpper;
    int trackingSiteCount;
    boolean isDormant;

    /** True if the key is awake, except at lost sites. Its total would be too high again if it became dormant. */
    boolean hasLostOffsets;

    /** The weight that a tick adds, and its variance. */
    double growth;

    double variance;

    /** The share of the total that leaves a window in a tick, on average. */
    double decay;

    /** The sum of the deviations: the slack that one unit of width takes at all reachable sites together. */
    double deviationSum;

    /** The sum of the borders of the reachable sites that do not track the key, and its growth. */
    double untracked;

    double untrackedVelocity;

    /** How far the bounds of the sites that track the key would exceed its estimates if it were not watched. */
    double unwatchedSlack;

    /** The bounds that the unreachable sites have certified. */
    double lostLower;

    double lostUpper;

    /** The variance of the change of the growth in one tick. */
    double accelerationVariance;

    Trend(Key key) {
        this.key = key;
    }

    /** Returns true if the sites keep the key's total exact without a rule. */
    boolean isExactUnwatched() {
        return unwatchedSlack == 0 && untracked == 0 && !hasLostOffsets;
    }

    /** Returns about the weight of one event. */
    double getDispersion() {
        return growth == 0 ? 1 : Math.max(1, variance / growth);
    }

    double getLower(double ticks, double deviations, boolean includeLost) {
        return estimate
                + (growth - decay * estimate) * ticks
                - deviations * getUncertainty(ticks)
                + (includeLost ? lostLower : 0);
    }

    double getUpper(double ticks, double deviations, boolean includeLost) {
        double upper = estimate + untracked;
        return upper
                + (growth + untrackedVelocity - decay * upper) * ticks
                + deviations * getUncertainty(ticks)
                + (includeLost ? lostUpper : 0);
    }

    /**
     * Returns the standard deviation of the projection: noise, slope error, and a random walk of the growth. What leaves
     * a window is as noisy as what enters it.
     */
    private double getUncertainty(double ticks) {
        double walkTicks = ticks + SLOPE_LAG_TICKS;
        return Math.sqrt(variance * ticks * ((decay > 0 ? 2 : 1) + SLOPE_ERROR * ticks)
                + accelerationVariance * walkTicks * walkTicks * walkTicks / 3);
    }
}
