package io.edgetopk.protocol.planner;

import org.jspecify.annotations.Nullable;

/** How close one key comes to the others, from the next tick to a horizon. {@link GapSweep} moves that horizon. */
final class RankGap {
    /**
     * The projected distance of two keys at one tick.
     *
     * @param distance negative if they have met
     * @param deviation the standard deviation of that projection
     */
    record Approach(int ticks, Trend other, double distance, double deviation) {
        /** Returns the distance that remains with a high probability. */
        double getSafeDistance() {
            return distance - Forecast.BAND_DEVIATIONS * deviation;
        }
    }

    /** The keys above this one, or those below. */
    record Side(Approach next, Approach closest) {
        /** Returns {@code side}, which may be null, with {@code approach} added. */
        static Side extend(@Nullable Side side, Approach approach, boolean isNext) {
            return side == null
                    ? new Side(approach, approach)
                    : new Side(
                            isNext ? chooseCloser(side.next, approach) : side.next,
                            chooseCloser(side.closest, approach));
        }

        private static Approach chooseCloser(Approach first, Approach second) {
            return second.getSafeDistance() < first.getSafeDistance() ? second : first;
        }
    }

    final Trend trend;

    /** True if the key is among the first k now. */
    final boolean isRanked;

    /** The range of the key's total that no rule can narrow, because its sites are lost. */
    final double lostWidth;

    /** The probability density that a {@link ForecastErrors jump} ends at this key in a tick. */
    final double jumpDensity;

    /** The ranked neighbors at the start of the sweep, if this key is ranked then. */
    @Nullable
    Trend predecessor;

    @Nullable
    Trend successor;

    /** For a key that is not ranked, the k-th count is above, and nothing below matters. */
    @Nullable
    Side above;

    @Nullable
    Side below;

    /** The probability density of a tie with any other key in the ranking, summed over the ticks. */
    double tieDensity;

    /** The most that the key's upper bound would be without watching it, relative to the k-th count. */
    double unwatchedRatio;

    /** The same at a fixed later tick, so that a short horizon releases no key that the next long one would watch again. */
    double laterUnwatchedRatio;

    RankGap(Trend trend, boolean isRanked, double lostWidth, double jumpDensity) {
        this.jumpDensity = jumpDensity;
        this.trend = trend;
        this.isRanked = isRanked;
        this.lostWidth = lostWidth;
    }

    /** Returns the least distance to any other key that remains with a high probability. */
    double getSafeDistance() {
        return Math.min(
                above == null ? Double.POSITIVE_INFINITY : above.closest.getSafeDistance(),
                below == null ? Double.POSITIVE_INFINITY : below.closest.getSafeDistance());
    }
}
