package io.edgetopk.protocol.planner;

import io.edgetopk.protocol.planner.RankGap.Approach;
import io.edgetopk.protocol.planner.RankGap.Side;
import java.util.ArrayList;
import java.util.List;

/** Computes the {@link RankGap}s of a forecast for one horizon after another, each in time that is about linear in the keys. */
final class GapSweep {
    /** A key's density of ties includes this many neighbors on either side. With more of them near, it is exact anyway. */
    private static final int TIE_NEIGHBOR_COUNT = 3;

    private final Forecast forecast;
    private final int k;

    /** By the keys' present index. */
    private final List<RankGap> gaps = new ArrayList<>();

    /** The indexes in the order that the slack must keep. */
    private final int[] order;

    private Projection latest;
    private int horizonTicks;

    /** See {@link RankGap#laterUnwatchedRatio} for {@code releaseTicks}. */
    GapSweep(Forecast forecast, int releaseTicks) {
        this.forecast = forecast;
        k = forecast.getRanking().size();
        for (Trend trend : forecast.getTrends()) {
            gaps.add(new RankGap(
                    trend, gaps.size() < k, forecast.getLostWidth(trend), forecast.getJumpDensity(gaps.size())));
        }
        latest = forecast.project(0);
        Projection first = forecast.project(forecast.getFirstTick());
        order = first.sortIndexes();
        for (int position = 1; position < k; position++) {
            gaps.get(order[position]).predecessor = gaps.get(order[position - 1]).trend;
            gaps.get(order[position - 1]).successor = gaps.get(order[position]).trend;
        }
        if (forecast.getFirstTick() == 0) {
            addApproaches(first, /* isNext= */ true);
        }
        addUnwatchedRatios(0);
        double[] ratios = forecast.computeUnwatchedRatios(releaseTicks);
        for (int index = 0; index < ratios.length; index++) {
            gaps.get(index).laterUnwatchedRatio = ratios[index];
        }
        extendTo(1);
    }

    /** Returns the gaps up to {@code newHorizonTicks}, by descending estimate. The next call changes them. */
    List<RankGap> extendTo(int newHorizonTicks) {
        // Bands are concave below and convex above, so two that are apart at both ends are apart in between.
        for (int ticks : forecast.selectTicks(newHorizonTicks)) {
            if (ticks > horizonTicks) {
                Projection next = forecast.project(ticks);
                addApproaches(next, ticks == 1);
                addTieDensities(next, ticks - horizonTicks);
                addUnwatchedRatios(ticks);
                latest = next;
                horizonTicks = ticks;
            }
        }
        return gaps;
    }

    private void addUnwatchedRatios(int ticks) {
        double[] ratios = forecast.computeUnwatchedRatios(ticks);
        for (int index = 0; index < ratios.length; index++) {
            gaps.get(index).unwatchedRatio = Math.max(gaps.get(index).unwatchedRatio, ratios[index]);
        }
    }

    private void addApproaches(Projection projection, boolean isNext) {
        if (k == 0) {
            return;
        }
        int kth = projection.findIndexByBandLower(k);

        int lowest = order[0];
        for (int position = 0; position < order.length; position++) {
            int index = order[position];
            RankGap gap = gaps.get(index);
            if (position > 0) {
                int other = position < k ? lowest : kth;
                gap.above = Side.extend(gap.above, createApproach(projection, other, index, other), isNext);
            }
            lowest = projection.getBandLower(index) < projection.getBandLower(lowest) ? index : lowest;
        }
        int highest = order[order.length - 1];
        for (int position = order.length - 2; position >= 0; position--) {
            int index = order[position];
            if (position < k) {
                RankGap gap = gaps.get(index);
                gap.below = Side.extend(gap.below, createApproach(projection, index, highest, highest), isNext);
            }
            highest = projection.getBandUpper(index) > projection.getBandUpper(highest) ? index : highest;
        }
    }

    private Approach createApproach(Projection projection, int first, int second, int other) {
        return new Approach(
                projection.ticks,
                gaps.get(other).trend,
                projection.getLead(first, second),
                projection.getDeviation(first, second));
    }

    /** {@code projection} stands for the last {@code tickCount} ticks, so the movement of a pair in those widens its distribution. */
    private void addTieDensities(Projection projection, int tickCount) {
        int[] sorted = projection.sortIndexes();
        for (int position = 1; position < sorted.length; position++) {
            int second = sorted[position];
            int end = Math.min(position, k + TIE_NEIGHBOR_COUNT);
            for (int earlier = Math.max(0, end - TIE_NEIGHBOR_COUNT); earlier < end; earlier++) {
                int first = sorted[earlier];
                double lead = projection.getLead(first, second);
                double range = -projection.getLead(second, first) - lead;
                double movement = (lead - latest.getLead(first, second)) * (tickCount - 1) / tickCount;
                double deviation = projection.getDeviation(first, second);
                double spread = Math.sqrt(deviation * deviation + (range * range + movement * movement) / 12);
                double density = tickCount * Forecast.getDensity((lead + range / 2) / spread) / spread;
                gaps.get(first).tieDensity += density;
                gaps.get(second).tieDensity += density;
            }
        }
    }
}
