package io.edgetopk.protocol.planner;

import io.edgetopk.protocol.Key;
import io.edgetopk.protocol.certificate.SlackLevel;
import io.edgetopk.protocol.certificate.VerificationResult;
import io.edgetopk.protocol.planner.Targets.Target;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The future of one ranking, over all sites or over the reachable ones: where its keys will be, and how likely a proof is to fail. */
final class Forecast {
    /** The half-width of a key's projected band, in standard deviations. */
    static final double BAND_DEVIATIONS = 2;

    /** The same for the decision to watch a key, without the measured scale. */
    private static final double WATCH_DEVIATIONS = 1.5;

    /** Up to this level, the reachable sites' slack is nothing beside the guards of lost ones, and no round or plan narrows it for them. */
    static final int MAX_NEGLIGIBLE_LEVEL = SlackLevel.findLevel(1.0 / 256);

    /** Errors follow a logistic distribution, whose tails suit changes of rate better than normal ones. This is its inverse scale. */
    private static final double LOGISTIC_SLOPE = 1.8;

    /** Beyond this many deviations, the probability is taken as 0. */
    private static final double MAX_DEVIATIONS = 8;

    /** All sites can drift the same way within their guards. This part of the guards is the deviation that this adds to a total. */
    private static final double HIDDEN_DRIFT_SHARE = 0.15;

    /**
     * A key without a rule counts as unproved once it is within this many deviations of another. A probability would overstate that risk,
     * because the sites make a key exact by themselves if it rises fast.
     */
    private static final double UNWATCHED_DEVIATIONS = 1.2;

    /** Most jumps end near rank k: their number in a gap grows with this power of its rank. */
    private static final double JUMP_RANK_EXPONENT = 2;

    private final List<Trend> trends;

    private final int k;
    private final boolean includesLost;
    private final boolean needsExactRanks;
    private final boolean hasWindow;
    private final int firstTick;
    private final ExpirySchedule expiries;
    private final ForecastErrors errors;
    private final Targets current;

    /** The current rule of each of {@link #trends}, or null. */
    private final Target[] targets;

    /** {@code result} is one of the two in {@code input}. */
    Forecast(
            PlannerInput input,
            VerificationResult result,
            boolean includesLost,
            Map<Key, Trend> trendsByKey,
            ExpirySchedule expiries,
            ForecastErrors errors,
            Targets current) {
        this.errors = errors;
        this.includesLost = includesLost;
        this.expiries = expiries;
        this.current = current;
        trends = result.candidates().stream()
                .map(bounds -> Objects.requireNonNull(trendsByKey.get(bounds.key())))
                .toList();
        targets =
                trends.stream().map(trend -> current.watchList().get(trend.key)).toArray(Target[]::new);
        k = Math.min(result.k(), trends.size());
        needsExactRanks = input.exactCounts();
        hasWindow = input.hasWindow();
        firstTick = needsExactRanks || !input.isProved() ? 0 : 1;
    }

    /** Returns the probability that an error is below {@code deviations} standard deviations. */
    static double getProbability(double deviations) {
        return deviations < -MAX_DEVIATIONS ? 0 : 1 / (1 + Math.exp(-LOGISTIC_SLOPE * deviations));
    }

    /** Returns the derivative of {@link #getProbability}. */
    static double getDensity(double deviations) {
        double probability = getProbability(-Math.abs(deviations));
        return LOGISTIC_SLOPE * probability * (1 - probability);
    }

    /** Returns the candidates by descending estimate. */
    List<Trend> getTrends() {
        return trends;
    }

    List<Trend> findTrends(Set<Key> keys) {
        return trends.stream().filter(trend -> keys.contains(trend.key)).toList();
    }

    List<Trend> getRanking() {
        return trends.subList(0, k);
    }

    /**
     * Returns the tick whose order the slack must keep. That is the next one, so two keys that have just crossed can get slack. But a
     * round must prove the present cut, and with exact counts a key has no slack from the tick in which it is ranked.
     */
    int getFirstTick() {
        return firstTick;
    }

    boolean hasWindow() {
        return hasWindow;
    }

    /** Returns true if the projections include the window's next expiries. */
    boolean includesExpiries() {
        return expiries.isForecast();
    }

    boolean needsExactRanks() {
        return needsExactRanks;
    }

    /** See {@link ExpirySchedule#selectTicks}. */
    int[] selectTicks(int horizonTicks) {
        return expiries.selectTicks(horizonTicks);
    }

    /** Returns the probability density that a jump ends at the key with {@code index} in a tick. */
    double getJumpDensity(int index) {
        return index < k
                ? errors.getJumpsPerRank()
                        * (JUMP_RANK_EXPONENT + 1)
                        * Math.pow((index + 1.0) / k, JUMP_RANK_EXPONENT)
                        / ForecastErrors.getSpacing(trends, index)
                : 0;
    }

    double getLostWidth(Trend trend) {
        return includesLost ? trend.lostUpper - trend.lostLower : 0;
    }

    /** Returns true if the key's present upper bound would reach the k-th count without its rule. */
    boolean wouldReachRanking(Trend trend) {
        return getUpper(trend, 0, 0) + trend.unwatchedSlack >= getLower(trends.get(k - 1), 0, 0);
    }

    /** Returns each key's upper bound after {@code ticks} if it were not watched, relative to the k-th count. */
    double[] computeUnwatchedRatios(int ticks) {
        double expiredTicks = expiries.getExpiredTicks(ticks);
        double[] lower = new double[trends.size()];
        double[] ratios = new double[trends.size()];
        for (int index = 0; index < trends.size(); index++) {
            Trend trend = trends.get(index);
            double margin = WATCH_DEVIATIONS * trend.getUncertainty(ticks, expiredTicks, expiries.getLagTicks());
            lower[index] = getLower(trend, ticks, expiredTicks) - margin;
            ratios[index] = getUpper(trend, ticks, expiredTicks) + margin + trend.unwatchedSlack;
        }
        Arrays.sort(lower);
        double threshold = Math.max(k == 0 ? 0 : lower[lower.length - k], Double.MIN_NORMAL);
        Arrays.setAll(ratios, index -> ratios[index] / threshold);
        return ratios;
    }

    Projection project(int ticks) {
        double expiredTicks = expiries.getExpiredTicks(ticks);
        // Rounding, repairs and uneven load add to the error of one tick, and hardly accumulate.
        double scale = 1 + (errors.getScale() - 1) / Math.max(1, ticks);
        var projection = new Projection(ticks, trends.size());
        for (int index = 0; index < trends.size(); index++) {
            Trend trend = trends.get(index);
            Target target = targets[index];
            double uncertainty = scale * trend.getUncertainty(ticks, expiredTicks, expiries.getLagTicks());
            double hidden = target == null || target.guard() <= SlackLevel.MAX_STEP
                    ? 0
                    : Math.min(HIDDEN_DRIFT_SHARE * trend.getWidth(target.guard()), trend.getMaxHiddenDrift());
            projection.setTotal(
                    index,
                    getLower(trend, ticks, expiredTicks),
                    getUpper(trend, ticks, expiredTicks),
                    Math.sqrt(uncertainty * uncertainty + hidden * hidden));
        }
        return projection;
    }

    /** Returns the expected number of pairs that {@code watchList} leaves unproved in the next tick, and that narrower ones would prove. */
    double estimateUnprovedPairs(Map<Key, Target> watchList) {
        Projection next = project(1);
        boolean hasExpiry = expiries.getExpiredTicks(1) > 0;
        int[] order = (needsExactRanks ? project(0) : next).sortIndexes();
        double pairCount = 0;
        for (int position = 1; position < order.length; position++) {
            int first = order[Math.min(position, k) - 1];
            int second = order[position];
            Target target = watchList.get(trends.get(second).key);
            double secondSlack = getSlack(second, target, hasExpiry);
            Target firstTarget = watchList.get(trends.get(first).key);
            double slack = getSlack(first, firstTarget, hasExpiry) + secondSlack;
            if (target == null && secondSlack + trends.get(second).untracked > 0) {
                double margin = UNWATCHED_DEVIATIONS
                        * (trends.get(first).getUncertainty(1, 0, 0)
                                + trends.get(second).getUncertainty(1, 0, 0));
                pairCount += next.getLead(first, second) - margin < slack ? 1 : 0;
                continue;
            } else if (slack == 0
                    || (includesLost && isNegligible(first, firstTarget) && isNegligible(second, target))) {
                continue;
            } else if (target != null && trends.get(first).key.equals(target.predecessor())) {
                double pairWidth = trends.get(first).getWidth(target.slack())
                        + trends.get(second).getWidth(target.slack());
                slack = Math.min(slack, pairWidth / 2);
            }
            double deviation = next.getDeviation(first, second);
            pairCount += getProbability((slack - next.getLead(first, second)) / deviation)
                    - (needsExactRanks ? 0 : getProbability((next.getLead(second, first) - slack) / deviation));
        }
        return pairCount;
    }

    /** Returns true if the lost sites leave two keys unordered now, whatever exact counts the others would report. */
    boolean isBlockedByLostSites() {
        if (!includesLost) {
            return false;
        }
        Projection now = project(0);
        for (int second = 1; second < trends.size(); second++) {
            int first = Math.min(second, k) - 1;
            double range = getSlack(first, targets[first], false)
                    + getSlack(second, targets[second], false)
                    + trends.get(first).untracked
                    + trends.get(second).untracked;
            if (Math.max(now.getLead(first, second), now.getLead(second, first)) + range < 0) {
                return true;
            }
        }
        return false;
    }

    private boolean isNegligible(int index, @Nullable Target target) {
        return target == null ? trends.get(index).unwatchedSlack == 0 : target.guard() <= MAX_NEGLIGIBLE_LEVEL;
    }

    private double getLower(Trend trend, int ticks, double expiredTicks) {
        return trend.getEstimate(ticks, expiredTicks) + (includesLost ? trend.lostLower : 0);
    }

    private double getUpper(Trend trend, int ticks, double expiredTicks) {
        return trend.getEstimate(ticks, expiredTicks)
                + trend.getUntracked(ticks, expiredTicks)
                + (includesLost ? trend.lostUpper : 0);
    }

    /** Returns the slack that the reachable sites hold for a key, apart from their borders. */
    private double getSlack(int index, @Nullable Target target, boolean hasExpiry) {
        if (target == null) {
            return trends.get(index).unwatchedSlack;
        }
        boolean isNarrowed = hasExpiry && target.guard() < SlackLevel.MIN_SILENT_AT_EXPIRY;
        return trends.get(index)
                .getWidth(isNarrowed ? Math.min(target.guard(), current.limits().expiryLevel()) : target.guard());
    }
}
