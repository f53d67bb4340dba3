package io.edgetopk.protocol.planner;

import io.edgetopk.protocol.Key;

/** One key's sums over the sites, from which the planner projects its total. Rates are per tick. */
final class Trend {
    /** Slopes follow the true velocity with about this lag. */
    private static final double SLOPE_LAG_TICKS = 3;

    /** The variance of a slope, relative to the Poisson variance of one tick. */
    private static final double SLOPE_ERROR = 0.1;

    final Key key;

    /** The sum of the estimates at reachable sites. */
    double estimate;

    double velocity;

    int trackingSiteCount;

    /** The sum of the deviations: the slack that one unit of width takes at all reachable sites together. */
    double deviationSum;

    /** The sum of the borders of the reachable sites that do not track the key, and its growth. */
    double untracked;

    double untrackedVelocity;

    /** The upper bound that the reachable sites would certify if the key were not watched. */
    double unwatchedUpper;

    /** The bounds that the unreachable sites have certified. */
    double lostLower;

    double lostUpper;

    /** The variance of the change of the velocity in one tick. */
    double accelerationVariance;

    Trend(Key key) {
        this.key = key;
    }

    double getLower(double ticks, double deviations, boolean includeLost) {
        return estimate + velocity * ticks - deviations * getUncertainty(ticks) + (includeLost ? lostLower : 0);
    }

    double getUpper(double ticks, double deviations, boolean includeLost) {
        return estimate
                + untracked
                + (velocity + untrackedVelocity) * ticks
                + deviations * getUncertainty(ticks)
                + (includeLost ? lostUpper : 0);
    }

    /** Returns the standard deviation of the projection: Poisson noise, slope error, and a random walk of the velocity. */
    private double getUncertainty(double ticks) {
        double walkTicks = ticks + SLOPE_LAG_TICKS;
        return Math.sqrt(velocity * ticks * (1 + SLOPE_ERROR * ticks)
                + accelerationVariance * walkTicks * walkTicks * walkTicks / 3);
    }
}
