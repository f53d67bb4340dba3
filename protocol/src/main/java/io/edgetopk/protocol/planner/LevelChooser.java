package io.edgetopk.protocol.planner;

import io.edgetopk.protocol.certificate.SlackLevel;
import io.edgetopk.protocol.planner.RankGap.Approach;
import io.edgetopk.protocol.planner.RankGap.Side;
import io.edgetopk.protocol.planner.Targets.Target;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Chooses each key's level for one horizon: the one with the least sum of report bits, plan bits and the expected cost of failed proofs.
 *
 * <p>A proof fails when two totals are within their slack of each other. If the slack is wide, the planner sees that coming, and it
 * costs only an early plan. If it is narrower than the uncertainty of one tick, two keys can cross, and a round follows only
 * from a near-tie. Both keys of a pair are assumed to get the same level, and each bears half of the cost.
 */
final class LevelChooser {
    /**
     * A level with its expected cost.
     *
     * @param reportBits in each tick
     * @param riskBits over the whole horizon
     */
    record Choice(int level, double reportBits, double riskBits) {}

    /** A plan follows once two keys are within their slack and this many deviations of one tick. */
    private static final double REPLAN_DEVIATIONS = 1.5;

    /** What an early plan costs, relative to one that is due. */
    private static final double EARLY_PLAN_SHARE = 0.6;

    /** The rules of a typical plan. */
    private static final double RULE_BITS = 250;

    /** A jump fails a proof if it ends within a key's slack, which is this many widths. */
    private static final double JUMP_WIDTHS = 2;

    /**
     * A lost site's guards stay in the sum and block swaps that fall within them. So a guard is at most this many
     * deviations, or a small part of the gap if that is more, since a distant key will not swap soon.
     */
    private static final double NEAR_GUARD_LIMIT = 6.5;

    private static final double DISTANT_GUARD_SHARE = 0.005;
    /** The part for a key that is not ranked. Without a rule, its guard would be wider still. */
    private static final double UNRANKED_GUARD_SHARE = 0.1;

    /** An expiry that is not forecast can bring a key this part of its total closer to rank k. */
    private static final double UNFORECAST_EXPIRY_SHARE = 0.05;

    /** A guard holds in a forecast expiry too if the key stays this many such guards from all others. */
    private static final double FAR_GUARDS = 3;

    /** The order rule serves pairs with a guard, and its slack is at least the narrowest one. */
    private static final int MIN_ORDERED_LEVEL = SlackLevel.MAX_STEP + 1;

    /** Guards that take less than this part of their gap imply the order. */
    private static final double MIN_ORDERED_GAP_SHARE = 0.3;

    /** The order rule's slack is this part of the sum of the two guards. */
    private static final double ORDERED_SHARE = 0.5;

    private final CostModel costs;
    private final int horizonTicks;
    private final boolean allowsOrderRules;
    private final boolean allowsCrossing;
    private final boolean forecastsExpiry;
    private final boolean hasWindow;

    /** Creates the chooser for the gaps of {@code forecasts}. The order rule is not used for two rankings at once, because their orders differ. */
    LevelChooser(CostModel costs, List<Forecast> forecasts, int horizonTicks) {
        this.costs = costs;
        this.horizonTicks = horizonTicks;
        forecastsExpiry = forecasts.get(0).includesExpiries();
        hasWindow = forecasts.get(0).hasWindow();
        allowsOrderRules = forecasts.size() == 1;
        allowsCrossing = !forecasts.get(0).needsExactRanks();
    }

    /** Returns the best level up to {@code maxLevel}. {@code gaps} are the key's in each ranking, and {@code old} is its present rule. */
    Choice chooseLevel(Trend trend, List<RankGap> gaps, @Nullable Target old, int maxLevel) {
        Choice best = new Choice(SlackLevel.EXACT, costs.estimateReportBits(trend, SlackLevel.EXACT), 0);
        double bestBits = sumBits(best, old);
        int widest = trend.deviationSum == 0 ? SlackLevel.EXACT : Math.min(maxLevel, findWidestLevel(trend, gaps));
        for (int level = SlackLevel.MIN_STEP; level <= widest; level++) {
            if (!costs.isUseful(trend, level)) {
                continue;
            }
            double riskBits = 0;
            for (RankGap gap : gaps) {
                riskBits += estimateRiskBits(gap, level);
            }
            if (riskBits >= bestBits) {
                break; // The risk only grows with the level.
            }
            Choice choice = new Choice(level, costs.estimateReportBits(trend, level), riskBits);
            if (sumBits(choice, old) < bestBits) {
                best = choice;
                bestBits = sumBits(choice, old);
            }
        }
        return best;
    }

    /** Returns {@code target} with the order rule, if the two guards take much of the gap. The rule leaves the rest as the reserve. */
    Target addOrderRule(RankGap gap, Target target, Target predecessorTarget) {
        Trend predecessor = gap.predecessor;
        if (predecessor == null
                || gap.above == null
                || !isOrdered(gap.above, predecessor, Math.max(target.guard(), predecessorTarget.guard()))) {
            return target;
        }
        double guardSum = predecessor.getWidth(predecessorTarget.guard()) + gap.trend.getWidth(target.guard());
        double slack = Math.max(
                ORDERED_SHARE * guardSum,
                (predecessor.getWidth(MIN_ORDERED_LEVEL) + gap.trend.getWidth(MIN_ORDERED_LEVEL)) / 2);
        if (slack >= guardSum
                || guardSum < MIN_ORDERED_GAP_SHARE * gap.above.closest().getSafeDistance()) {
            return target;
        }
        // The margin keeps two equal guards from giving the level below theirs.
        double multiple = 1.01 * 2 * slack / (predecessor.deviationSum + gap.trend.deviationSum);
        return new Target(target.guard(), predecessor.key, SlackLevel.findLevel(multiple));
    }

    private double sumBits(Choice choice, @Nullable Target old) {
        boolean isChange = old != null && old.guard() != choice.level();
        return choice.reportBits() * horizonTicks + choice.riskBits() + (isChange ? CostModel.LEVEL_CHANGE_BITS : 0);
    }

    /** A key that is far from all others even after an expiry gets a guard that holds then too. */
    private int findWidestLevel(Trend trend, List<RankGap> gaps) {
        double distance = Double.POSITIVE_INFINITY;
        boolean isRanked = false;
        for (RankGap gap : gaps) {
            distance = Math.min(distance, gap.getSafeDistance());
            isRanked |= gap.isRanked;
        }
        double unforeseen = hasWindow && !forecastsExpiry ? UNFORECAST_EXPIRY_SHARE * trend.estimate : 0;
        double width = isRanked ? DISTANT_GUARD_SHARE * distance : UNRANKED_GUARD_SHARE * (distance - unforeseen);
        boolean isFar = forecastsExpiry && distance > FAR_GUARDS * trend.getWidth(SlackLevel.MIN_SILENT_AT_EXPIRY);
        return Math.max(
                isFar ? SlackLevel.MIN_SILENT_AT_EXPIRY : SlackLevel.EXACT,
                SlackLevel.findLevel(Math.max(NEAR_GUARD_LIMIT, width / trend.deviationSum)));
    }

    private double estimateRiskBits(RankGap gap, int level) {
        double width = gap.trend.getWidth(level);
        double apartBits = 0;

        double nextDeviation = 0;
        for (int sideIndex = 0; sideIndex < 2; sideIndex++) {
            Side side = sideIndex == 0 ? gap.above : gap.below;
            if (side == null) {
                continue;
            }
            Approach next = side.next();
            double share = isOrdered(side, sideIndex == 0 ? gap.predecessor : gap.successor, level) ? ORDERED_SHARE : 1;
            double nextSlack = share * (width + next.other().getWidth(level));
            apartBits += estimateEarlyPlanBits(
                            side, share * (width + side.closest().other().getWidth(level)))
                    + costs.getRoundBits() * Forecast.getProbability((nextSlack - next.distance()) / next.deviation());

            nextDeviation = Math.max(nextDeviation, next.deviation());
        }
        double lostWidth = level > Forecast.MAX_NEGLIGIBLE_LEVEL ? gap.lostWidth : 0;
        double crossingBits = allowsCrossing && 2 * width <= nextDeviation
                ? costs.getRoundBits() * gap.tieDensity * (4 * width + 2 * lostWidth)
                : Double.POSITIVE_INFINITY;
        return Math.min(apartBits, crossingBits) / 2
                + costs.getRoundBits() * gap.jumpDensity * horizonTicks * JUMP_WIDTHS * width;
    }

    /** A pair that needs a plan after a third of the horizon causes three plans in it. */
    private double estimateEarlyPlanBits(Side side, double slack) {
        Approach next = side.next();
        Approach closest = side.closest();
        double margin = slack + REPLAN_DEVIATIONS * next.deviation();
        double probability = Forecast.getProbability((margin - closest.distance()) / closest.deviation());
        double room = next.getSafeDistance() - margin;
        double approach = next.getSafeDistance() - closest.getSafeDistance();
        double ticks =
                room >= approach ? horizonTicks : 1 + closest.ticks() * Math.max(0, room) / Math.max(1, approach);
        return EARLY_PLAN_SHARE
                * (costs.getPlanBits() + RULE_BITS)
                * probability
                * horizonTicks
                / Math.min(horizonTicks, ticks);
    }

    @SuppressWarnings("ReferenceEquality") // A key has one trend.
    private boolean isOrdered(Side side, @Nullable Trend neighbor, int level) {
        return allowsOrderRules
                && level >= MIN_ORDERED_LEVEL
                && side.next().other() == neighbor
                && side.closest().other() == neighbor;
    }
}
