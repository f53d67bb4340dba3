package io.edgetopk.protocol.planner;

import io.edgetopk.protocol.Key;
import io.edgetopk.protocol.certificate.Rule;
import io.edgetopk.protocol.certificate.SlackLevel;

/** One key's sums over the sites, from which the planner projects its total. Rates are per tick. */
final class Trend {
    /** Slopes follow the true growth with about this lag. */
    private static final double SLOPE_LAG_TICKS = 3;

    /** Shares of expired weight follow with a lag of about this many panes. */
    private static final double EXPIRY_LAG_PANES = 2.5;

    /** A guard hides a change of rate for at most about this many ticks. */
    private static final int MAX_HIDDEN_TICKS = 20;

    /** Slopes smooth a drifting rate, so the variance of its change is this multiple of that of theirs. */
    private static final double DRIFT_PER_VOLATILITY = 2;

    /** The variance of a slope, relative to that of one tick's growth. */
    private static final double SLOPE_ERROR = 0.1;

    final Key key;

    /** The sum of the estimates and offsets at reachable sites, and that of the entries' upper bounds. */
    double estimate;

    double entryUpper;
    int trackingSiteCount;
    boolean isDormant;

    /** True if the key is active, except at lost sites. Its total would be too high again if it became dormant. */
    boolean hasLostOffsets;

    /** True if the key is a name, and the entry of its locator at a reachable site is above 0. That entry gives no lower bound. */
    boolean hasLocatorCount;

    /** By how much the offsets of all sites together may exceed the counts. It is not positive for a ranked key. */
    double headroom = Double.POSITIVE_INFINITY;

    /** The most headroom that the sites that track the key would give it without a rule. */
    double siteHeadroom;

    /** True if the key would stay dormant for long, so that it should become so when it leaves the watch list. */
    boolean isInactive;

    /** The weight that a tick adds, and its variance. */
    double growth;

    double variance;

    /** What the key loses when the weight of one tick expires. */
    double expiry;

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

    /** The variance of the relative change of the growth in one tick. */
    double volatility;

    Trend(Key key) {
        this.key = key;
    }

    /** Adds the sums over the entries of this name's locator. The part {@code share} of their counts is at sites that lack the name. */
    void addLocator(Trend locator, double share, int siteCount) {
        estimate += share * locator.estimate;
        entryUpper += share * locator.entryUpper;
        growth += share * locator.growth;
        variance += share * locator.variance;
        expiry += share * locator.expiry;
        deviationSum += share * locator.deviationSum;
        trackingSiteCount = Math.min(siteCount, trackingSiteCount + locator.trackingSiteCount);
        untracked += locator.untracked;
        untrackedVelocity += locator.untrackedVelocity;
        unwatchedSlack += locator.unwatchedSlack;
        lostUpper += locator.lostUpper;
        hasLocatorCount = locator.entryUpper > 0;
    }

    /** Returns true if the sites keep the key's total exact without a rule. */
    boolean isExactUnwatched() {
        return unwatchedSlack == 0
                && untracked == 0
                && !hasLostOffsets
                && !hasLocatorCount
                && siteHeadroom <= Math.max(0, headroom);
    }

    /** Returns true if offsets can replace the rule of this watched key. */
    boolean fitsInHeadroom() {
        return isInactive && headroom > 0 && !hasLostOffsets;
    }

    Rule getDormantRule() {
        return Rule.createDormant(Math.max(0, headroom) / Math.max(1, estimate));
    }

    /** Returns about the weight of one event. */
    double getDispersion() {
        return growth == 0 ? 1 : Math.max(1, variance / growth);
    }

    /** Returns the variance of the change of the growth in one tick. */
    double getAccelerationVariance() {
        return volatility * growth * growth;
    }

    /** Returns the slack that {@code level} gives the key at all reachable sites together. */
    double getWidth(int level) {
        return SlackLevel.getMultiple(level) * deviationSum;
    }

    /** Returns the largest error of the total that a guard of any width hides, as a standard deviation. */
    double getMaxHiddenDrift() {
        return getUncertainty(MAX_HIDDEN_TICKS, 0, 0);
    }

    /** Returns the projected total at the reachable sites that track the key. */
    double getEstimate(int ticks, double expiredTicks) {
        return Math.max(0, estimate + growth * ticks - expiry * expiredTicks);
    }

    /** Returns the projected sum of the other reachable sites' borders. */
    double getUntracked(int ticks, double expiredTicks) {
        return Math.max(0, untracked + untrackedVelocity * (ticks - expiredTicks));
    }

    /** Returns the standard deviation of the projection. What leaves a window is as uncertain as what enters it. */
    double getUncertainty(int ticks, double expiredTicks, double expiryLagTicks) {
        double expiryVariance = expiredTicks == 0
                ? 0
                : computeVariance(expiry, expiry * getDispersion(), expiredTicks, EXPIRY_LAG_PANES * expiryLagTicks);
        return Math.sqrt(computeVariance(growth, variance, ticks, SLOPE_LAG_TICKS) + expiryVariance);
    }

    /** Adds the noise, the error of the rate, and a random walk of the rate. */
    private double computeVariance(double rate, double noiseVariance, double ticks, double lagTicks) {
        return noiseVariance * ticks * (1 + SLOPE_ERROR * ticks)
                + DRIFT_PER_VOLATILITY * volatility * rate * rate * ticks * ticks * (ticks / 3 + lagTicks);
    }
}
