package io.edgetopk.protocol.planner;

import io.edgetopk.protocol.Key;
import io.edgetopk.protocol.certificate.Limits;
import io.edgetopk.protocol.certificate.SlackLevel;
import io.edgetopk.protocol.planner.LevelChooser.Choice;
import io.edgetopk.protocol.planner.Targets.Target;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Divides the projected gaps between neighbors into slack for the sites, after Babcock and Olston, "Distributed Top-K
 * Monitoring" (SIGMOD 2003). What is not handed out is the coordinator's reserve, which absorbs local repairs.
 *
 * <p>Keys that may meet within the horizon get little or no slack, so they can change order without a round. A long horizon makes
 * plans rare but more keys exact, so the allocator takes the cheapest horizon.
 */
final class SlackAllocator {
    /** Each is about half as long again as the last. */
    private static final int[] HORIZON_TICKS = {4, 6, 9, 13, 18, 27, 40, 60, 90, 135, 200, 300};

    /** A plan is expected to last for at most this many ticks. */
    private static final int MAX_PAYBACK_TICKS = 100;

    /** A key joins the watch list at the first {@link RankGap#unwatchedRatio}, and leaves it at the second. */
    private static final double WATCH_RATIO = 0.93;

    private static final double UNWATCH_RATIO = 0.8;

    /** A key is released only if it stays below that for this many ticks. */
    private static final int RELEASE_TICKS = 18;

    /** A plan names about this many keys a site, and a quarter of k, before the proof needs them. More would delay it. */
    private static final double MAX_SPECULATIVE_KEYS = 40;

    private static final double MAX_SPECULATIVE_KEYS_PER_RANK = 0.25;

    /** The cost is convex in the horizon apart from noise, so the search ends at this multiple of the best cost. */
    private static final double MAX_COST_RATIO = 1.1;

    /**
     * A watch list with its expected cost.
     *
     * @param truncated true if more keys needed watching than the list may hold
     * @param newKeysPerSite the keys that the plan names because a border bounds them. Lower borders do not reduce the dormant keys to name.
     * @param reportBits in each tick
     * @param overheadBits the plan, and the expected cost of failed proofs within the horizon
     */
    record Allocation(
            Map<Key, Target> watchList,
            boolean truncated,
            int horizonTicks,
            double newKeysPerSite,
            double reportBits,
            double overheadBits) {
        double getBitsPerTick() {
            return reportBits + getOverheadBitsPerTick();
        }

        double getOverheadBitsPerTick() {
            return overheadBits / Math.min(horizonTicks, MAX_PAYBACK_TICKS);
        }
    }

    /**
     * What an allocation must respect.
     *
     * @param exactKeys keys that get no slack, or as little as {@code exactLevel}
     * @param mayWiden false within a resolution, which ends only if bounds keep narrowing
     * @param optionalCapacity beyond this length, the list takes only keys without whose rules the order could be unproved
     */
    record Constraints(Set<Key> exactKeys, int exactLevel, boolean mayWiden, int capacity, int optionalCapacity) {}

    private final List<Forecast> forecasts;
    private final Map<Key, Target> current;
    private final int k;
    private final CostModel costs;

    SlackAllocator(List<Forecast> forecasts, Map<Key, Target> current, int k, CostModel costs) {
        this.forecasts = forecasts;
        this.current = current;
        this.k = k;
        this.costs = costs;
    }

    /** Returns the cheapest allocation. A forecast reaches no further ahead than the counts are old. */
    Allocation allocate(Constraints constraints, double ageTicks) {
        List<GapSweep> sweeps = forecasts.stream()
                .map(forecast -> new GapSweep(forecast, (int) Math.min(RELEASE_TICKS, ageTicks)))
                .toList();
        Allocation best = allocateForHorizon(sweeps, constraints, HORIZON_TICKS[0]);
        for (int index = 1; index < HORIZON_TICKS.length && HORIZON_TICKS[index] <= ageTicks; index++) {
            Allocation candidate = allocateForHorizon(sweeps, constraints, HORIZON_TICKS[index]);
            if (candidate.truncated() || candidate.getBitsPerTick() > MAX_COST_RATIO * best.getBitsPerTick()) {
                break;
            }
            best = candidate.getBitsPerTick() < best.getBitsPerTick() ? candidate : best;
        }
        return best;
    }

    /** Returns the expected report bits a tick of the current watch list. */
    double estimateCurrentBits(Map<Key, Trend> trends) {
        double bits = 0;
        for (Map.Entry<Key, Target> entry : current.entrySet()) {
            Trend trend = trends.get(entry.getKey());
            bits += trend == null
                    ? 0
                    : costs.estimateReportBits(trend, entry.getValue().guard());
        }
        return bits;
    }

    private Allocation allocateForHorizon(List<GapSweep> sweeps, Constraints constraints, int horizonTicks) {
        Map<Trend, List<RankGap>> gapsByTrend = new LinkedHashMap<>();
        Set<Key> requiredKeys = new HashSet<>(constraints.exactKeys());
        Set<Key> neededKeys = new HashSet<>(constraints.exactKeys());
        // If the list is truncated, it keeps the ranked keys of every ranking, and then the unproved ones.
        forecasts.forEach(
                forecast -> forecast.getRanking().forEach(trend -> gapsByTrend.put(trend, new ArrayList<>())));
        forecasts.forEach(forecast -> forecast.findTrends(constraints.exactKeys())
                .forEach(trend -> gapsByTrend.put(trend, new ArrayList<>())));
        List<RankGap> gaps = List.of();
        for (int forecastIndex = 0; forecastIndex < forecasts.size(); forecastIndex++) {
            gaps = sweeps.get(forecastIndex).extendTo(horizonTicks);
            for (RankGap gap : gaps) {
                Trend trend = gap.trend;
                boolean watched = current.containsKey(trend.key);
                boolean needsRule = !trend.isExactUnwatched() && !(watched && trend.fitsInHeadroom());
                if (gap.isRanked || (watched && needsRule && !constraints.mayWiden())) {
                    requiredKeys.add(trend.key);
                }
                if (gap.isRanked
                        || (watched && needsRule && forecasts.get(forecastIndex).wouldReachRanking(trend))) {
                    neededKeys.add(trend.key);
                }
                if (requiredKeys.contains(trend.key) || (needsRule && isNearRanking(gap, watched))) {
                    gapsByTrend
                            .computeIfAbsent(trend, unused -> new ArrayList<>())
                            .add(gap);
                }
            }
        }

        var chooser = new LevelChooser(costs, forecasts, horizonTicks);
        Map<Key, Target> watchList = new LinkedHashMap<>();
        int remainingCapacity = constraints.capacity();
        int remainingOptionalCapacity = constraints.optionalCapacity() < constraints.capacity()
                ? constraints.optionalCapacity()
                        - neededKeys.stream().mapToInt(Limits::getCapacityUnits).sum()
                : Integer.MAX_VALUE;
        double newKeysPerSite = 0;
        double untrackedKeysPerSite = 0;
        double reportBits = 0;
        double overheadBits = costs.getPlanBits();
        for (Map.Entry<Trend, List<RankGap>> entry : gapsByTrend.entrySet()) {
            Trend trend = entry.getKey();
            Target old = current.get(trend.key);
            double newShare = old != null ? 0 : 1 - (double) trend.trackingSiteCount / costs.getSiteCount();
            if (newShare > 0
                    && !requiredKeys.contains(trend.key)
                    && newKeysPerSite > MAX_SPECULATIVE_KEYS + MAX_SPECULATIVE_KEYS_PER_RANK * k) {
                continue;
            }
            if (!neededKeys.contains(trend.key)
                    && (remainingOptionalCapacity -= Limits.getCapacityUnits(trend.key)) < 0) {
                continue;
            }
            remainingCapacity -= Limits.getCapacityUnits(trend.key);
            if (remainingCapacity >= 0) {
                Choice choice = chooser.chooseLevel(trend, entry.getValue(), old, getMaxLevel(trend, constraints));
                watchList.put(trend.key, new Target(choice.level(), null, 0));
                newKeysPerSite += newShare;
                untrackedKeysPerSite += trend.isDormant && trend.untracked == 0 ? 0 : newShare;
                reportBits += choice.reportBits();
                overheadBits += choice.riskBits() + newShare * trend.key.getLength() * CostModel.NAME_BITS_PER_BYTE;
            }
        }
        addOrderRules(chooser, gaps, watchList);
        for (Map.Entry<Key, Target> entry : watchList.entrySet()) {
            overheadBits += estimateChangeBits(current.get(entry.getKey()), entry.getValue());
        }
        return new Allocation(
                watchList, remainingCapacity < 0, horizonTicks, untrackedKeysPerSite, reportBits, overheadBits);
    }

    private static boolean isNearRanking(RankGap gap, boolean isWatched) {
        return isWatched
                ? Math.max(gap.unwatchedRatio, gap.laterUnwatchedRatio) > UNWATCH_RATIO
                : gap.unwatchedRatio > WATCH_RATIO;
    }

    private int getMaxLevel(Trend trend, Constraints constraints) {
        Target old = current.get(trend.key);
        if (constraints.exactKeys().contains(trend.key)) {
            return constraints.exactLevel();
        }
        return old == null || constraints.mayWiden() ? SlackLevel.MAX : old.guard();
    }

    private static void addOrderRules(LevelChooser chooser, List<RankGap> gaps, Map<Key, Target> watchList) {
        for (RankGap gap : gaps) {
            Target predecessorTarget = gap.predecessor == null ? null : watchList.get(gap.predecessor.key);
            if (predecessorTarget != null) {
                watchList.computeIfPresent(
                        gap.trend.key, (key, target) -> chooser.addOrderRule(gap, target, predecessorTarget));
            }
        }
    }

    private static double estimateChangeBits(@Nullable Target old, Target target) {
        if (old == null || !Objects.equals(old.predecessor(), target.predecessor()) || old.slack() != target.slack()) {
            return CostModel.ASSIGNMENT_BITS;
        }
        return old.guard() == target.guard() ? 0 : CostModel.LEVEL_CHANGE_BITS;
    }
}
