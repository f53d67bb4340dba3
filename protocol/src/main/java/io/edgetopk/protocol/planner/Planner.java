package io.edgetopk.protocol.planner;

import io.edgetopk.protocol.Key;
import io.edgetopk.protocol.certificate.Coverage;
import io.edgetopk.protocol.certificate.Limits;
import io.edgetopk.protocol.certificate.Rule;
import io.edgetopk.protocol.certificate.SlackLevel;
import io.edgetopk.protocol.certificate.VerificationResult;
import io.edgetopk.protocol.codec.WireAccounting;
import io.edgetopk.protocol.codec.WireAccounting.RoundCause;
import io.edgetopk.protocol.planner.SlackAllocator.Allocation;
import io.edgetopk.protocol.planner.SlackAllocator.Constraints;
import io.edgetopk.protocol.planner.Targets.Target;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Decides when to change the sites' rules. It changes them for one of three reasons:
 *
 * <ol>
 *   <li>the order is unproved, which starts a resolution round for the exact counts of the unproved keys;
 *   <li>the next tick would cost more, in reports and in the risk of a round, than the average tick of a new plan;
 *   <li>the sites are idle, and some have not been asked for the count of a ranked key.
 * </ol>
 *
 * <p>A poor decision costs bytes or time, never a wrong answer: the verifier does not trust the planner.
 *
 * <p>Its {@link State} follows the ranking over the reachable sites, and any state can follow any other.
 */
public final class Planner {
    /** What the planner is doing. */
    private enum State {
        /** The counts are a few ticks old at most, and {@link YoungPlanner} chooses the targets. */
        YOUNG,
        /** The order is proved. A plan for any reason but the first takes effect in the next tick. */
        MONITORING,
        /** A key that no site tracks could be ranked, or no site is reachable. Only the limits and the prefix are planned. */
        LOWERING_BORDERS,
        /** Tracked keys overlap. A resolution that does not start from {@link #MONITORING} only narrows the rules, so that it ends. */
        RESOLVING
    }

    /** What an allocation needs, from the latest update. */
    private record Outlook(
            PlannerInput input,
            Map<Key, Trend> trends,
            List<Forecast> forecasts,
            Set<Key> exactKeys,
            CostModel costs) {}

    /** How often the planner looks for savings. An allocation takes about as long as a verification. */
    private static final long REVIEW_INTERVAL_MS = 5000;

    /** Reports within this time of a forecast are late ones of its tick. They need no new one unless they end the proof. */
    private static final long LATE_REPORT_INTERVAL_MS = 500;

    /** Slack is divided anew for another ranking's message once it has lasted this part of its horizon. Among many rankings some has one in every tick. */
    private static final double MIN_REFRESH_AGE = 0.5;

    /** The next tick's risk is noisy, and can fall again. So a new plan must save this multiple of its overhead in that tick. */
    private static final double REPLAN_MARGIN = 1.4;

    /** With this many pairs expected to be unproved in the next tick, a plan is sent whatever it costs. */
    private static final double MAX_UNPROVED_PAIRS = 0.5;

    /** Up to this length of a pane, in ticks, an expiry is about as certain as a tick, and counts keep their levels in it. */
    private static final double MAX_SHORT_PANE_TICKS = 4;

    /** After a longer pane, any two keys can be close. This level then leaves one in a hundred expiries unproved. */
    private static final int WEIGHT_EXPIRY_LEVEL = SlackLevel.findLevel(1.0 / 256);

    /** Below this multiple of the borders' sum, a rank of the prefix is left to the noise of the untracked keys. */
    private static final double MIN_PREFIX_BORDER_RATIO = 2;

    /**
     * The targets, which are {@code urgent} if the sites that lack them must report again at once.
     *
     * @param unprovedKeys what a round is for. If there are any, it needs only the sites that are not exact for them.
     */
    public record Decision(Targets targets, boolean urgent, Set<Key> unprovedKeys) {}

    private final YoungPlanner youngPlanner = new YoungPlanner();
    private final TrendTracker trendTracker;
    private final BorderPolicy borderPolicy = new BorderPolicy();
    private final WatchListTrimmer watchListTrimmer = new WatchListTrimmer();
    private Targets targets = Targets.NONE;
    private final ForecastErrors errors = new ForecastErrors();
    private final ExpirySchedule expiries = new ExpirySchedule();
    private State state = State.MONITORING;
    private Map<Key, Trend> latestTrends = Map.of();

    /** Null unless the latest update has found the order proved and has kept the targets. */
    private @Nullable Outlook unchangedOutlook;

    /** True while the capacity limits the watch list. More rounds would not help, so it changes only at reviews. */
    private boolean watchListFull;

    /** The watch lists since {@link #reactivatedCuts} and the limits last changed. */
    private final ReactivationHistory reactivations = new ReactivationHistory();

    private List<Coverage> reactivatedCuts = List.of();

    private List<PlannerInput.Counts> previousCounts = List.of();
    private long updatedAtMs = Long.MIN_VALUE;
    private long reviewedAtMs = Long.MIN_VALUE;
    private long refreshAtMs = Long.MIN_VALUE;

    /** What a new plan must save, from the latest allocation. A lower risk of a round is no reason for a review. */
    private double minSavedBits;

    /** {@code runner} may run its tasks in parallel. */
    public Planner(Consumer<List<Runnable>> runner) {
        trendTracker = new TrendTracker(runner);
    }

    public Decision update(PlannerInput input) {
        unchangedOutlook = null;
        expiries.update(input);
        WireAccounting.getListener().setRoundCause(findRoundCause(input.reachableResult()));
        Limits limits = borderPolicy.chooseLimits(input, targets.limits());
        Optional<Targets> youngTargets = youngPlanner.chooseTargets(input, targets, limits);
        if (youngTargets.isPresent()) {
            state = State.YOUNG;
            latestTrends = Map.of();
            targets = youngTargets.get();
            watchListFull = false;
            return new Decision(targets, !input.reachableResult().isProved(), Set.of());
        } else if (state == State.YOUNG && input.reachableResult().isProved()) {
            targets = Targets.NONE; // An allocation prefers the current rules, and these have no slack to keep.
        }
        return updateFromTrends(input, limits);
    }

    /** Returns true if reports at {@code nowMs} are late ones of a tick for which {@link #update} has found the order proved. */
    public boolean hasMonitoredTick(long nowMs) {
        return state == State.MONITORING && nowMs - LATE_REPORT_INTERVAL_MS < updatedAtMs;
    }

    private Decision updateFromTrends(PlannerInput input, Limits limits) {
        if (hasMonitoredTick(input.nowMs()) && input.isProved() && limits.equals(targets.limits())) {
            return new Decision(targets, false, Set.of());
        }
        updatedAtMs = input.nowMs();
        boolean isAtRest = input.getReachableCounts().equals(previousCounts);
        previousCounts = input.getReachableCounts();
        Map<Key, Trend> trends = trendTracker.update(input, limits.dormancyThreshold() > 0);
        latestTrends = trends;
        errors.update(input, trends);
        watchListFull &= limits.capacity() <= targets.limits().capacity();
        boolean wasMonitoring = state == State.MONITORING;
        boolean resolving = !input.reachableResult().isProved();
        state = resolving ? State.RESOLVING : State.MONITORING;
        if (!input.reachableResult().borderProved()
                || input.getReachableCertificates().isEmpty()) {
            state = State.LOWERING_BORDERS;
            // Which keys matter at rank k shows only when the borders are down.
            Map<Key, Target> retained = watchListTrimmer.trimForNewKeys(input, limits, targets.watchList());
            if (retained.size() < targets.watchList().size()) {
                watchListFull = false;
                limits = borderPolicy.removeBorderExcess(input, limits);
            }
            targets = new Targets(limits, addPrefixKeys(input, limits, retained), targets.dormantRules());
            return new Decision(targets, resolving, Set.of());
        }
        watchListTrimmer.recordBorderProved();
        List<VerificationResult> results = selectResults(input);
        List<Forecast> forecasts = IntStream.range(0, results.size())
                .mapToObj(index -> new Forecast(
                        input, results.get(index), /* includesLost= */ index > 0, trends, expiries, errors, targets))
                .toList();
        Set<Key> exactKeys = findExactKeys(results, input.exactCounts());
        if (input.getReachableCertificates().stream().allMatch(certificate -> certificate.getBorder() == 0)) {
            // Every unwatched name without a count under its locator is exact already. More watched keys would only
            // fill a returning site's
            // capacity.
            exactKeys.removeIf(key -> !key.isLocator()
                    && !Objects.requireNonNull(trends.get(key)).hasLocatorCount
                    && !targets.watchList().containsKey(key)
                    && !isDormant(key, trends));
        }

        boolean roundNeeded =
                !input.isProved() && !exactKeys.stream().allMatch(key -> hasLevel(key, chooseExactLevel(input)));
        // No round can prove what the lost sites leave open, so its rules can wait for the next review.
        boolean isUrgent =
                resolving || (!input.isProved() && forecasts.stream().noneMatch(Forecast::isBlockedByLostSites));
        Outlook outlook = new Outlook(input, trends, forecasts, exactKeys, new CostModel(input));
        unchangedOutlook = resolving ? null : outlook;
        double unprovedPairs = watchListFull ? 0 : estimateUnprovedPairs(forecasts, targets.watchList());
        double riskBits = unprovedPairs * outlook.costs().getRoundBits();
        boolean planNeeded = !limits.equals(targets.limits())
                || unprovedPairs > MAX_UNPROVED_PAIRS
                || (!watchListFull && ((roundNeeded && isUrgent) || (isAtRest && hasUnwatchedRange(input))));
        if (!planNeeded && riskBits <= minSavedBits && input.nowMs() - REVIEW_INTERVAL_MS < reviewedAtMs) {
            releaseCutIfStalled(input, watchListFull);
            return new Decision(targets, isUrgent, exactKeys);
        }
        reviewedAtMs = input.nowMs();
        Limits nextLimits = resolving ? limits : limits.withExpiryLevel(chooseExpiryLevel(input));
        Allocation allocation = allocateSlack(outlook, nextLimits, !resolving || wasMonitoring);
        boolean isUnprofitable = !planNeeded
                && !roundNeeded
                && createAllocator(outlook).estimateCurrentBits(trends) + riskBits
                        <= allocation.reportBits()
                                + estimateUnprovedPairs(forecasts, allocation.watchList())
                                        * outlook.costs().getRoundBits()
                                + minSavedBits;
        if (isUnprofitable || repeatsReactivation(outlook, nextLimits, allocation)) {
            releaseCutIfStalled(input, !isUnprofitable);
            return new Decision(targets, isUrgent, exactKeys);
        }
        adoptAllocation(outlook, nextLimits, allocation);
        return new Decision(targets, resolving || (roundNeeded && isUrgent), exactKeys);
    }

    /**
     * Returns the targets for a message that goes to the sites anyway, directly after {@link #update}. Slack that is divided
     * anew now will not need a message of its own soon.
     */
    public Targets refreshTargets() {
        Outlook outlook = unchangedOutlook;
        if (outlook != null && !watchListFull && outlook.input().nowMs() >= refreshAtMs) {
            Limits limits = targets.limits().withExpiryLevel(chooseExpiryLevel(outlook.input()));
            reviewedAtMs = outlook.input().nowMs();
            adoptAllocation(outlook, limits, allocateSlack(outlook, limits, true));
        }
        return targets;
    }

    /** Changes the targets as the sites have changed their rules, and returns them. */
    Targets replaceWatchedKeys(Set<Key> removed, Map<Key, Target> added) {
        targets = targets.replaceKeys(removed, added);
        return targets;
    }

    Map<Key, Trend> getTrends() {
        return latestTrends;
    }

    /** Records a proof over the reachable sites that no {@link #update} may see, because a round is open. */
    public void recordProof() {
        borderPolicy.recordProof();
    }

    private static double estimateUnprovedPairs(List<Forecast> forecasts, Map<Key, Target> watchList) {
        return forecasts.stream()
                .filter(forecast -> !forecast.isBlockedByLostSites())
                .mapToDouble(forecast -> forecast.estimateUnprovedPairs(watchList))
                .sum();
    }

    private int chooseExpiryLevel(PlannerInput input) {
        if (expiries.isForecast() && expiries.getLagTicks() <= MAX_SHORT_PANE_TICKS) {
            return SlackLevel.MAX_STEP;
        }
        return input.isWeighted() ? WEIGHT_EXPIRY_LEVEL : SlackLevel.EXACT;
    }

    private SlackAllocator createAllocator(Outlook outlook) {
        return new SlackAllocator(
                outlook.forecasts(),
                targets.watchList(),
                outlook.input().result().k(),
                outlook.costs());
    }

    private Allocation allocateSlack(Outlook outlook, Limits limits, boolean mayWiden) {
        Allocation allocation = createAllocator(outlook)
                .allocate(
                        new Constraints(
                                outlook.exactKeys(),
                                chooseExactLevel(outlook.input()),
                                mayWiden,
                                CapacityPolicy.chooseWatchCapacity(outlook.input(), limits),
                                CapacityPolicy.chooseOptionalCapacity(outlook.input(), limits)),
                        outlook.input().getAgeTicks());
        minSavedBits = REPLAN_MARGIN * allocation.getOverheadBitsPerTick();
        return allocation;
    }

    private void adoptAllocation(Outlook outlook, Limits limits, Allocation allocation) {
        PlannerInput input = outlook.input();
        Map<Key, Trend> trends = outlook.trends();
        unchangedOutlook = null;
        refreshAtMs = input.nowMs() + (long) (MIN_REFRESH_AGE * allocation.horizonTicks() * input.tickMs());
        if (borderPolicy.prefersLowerBorder(input, limits, allocation.newKeysPerSite())) {
            Limits lowered = borderPolicy.lowerBorder(input, limits);
            targets = new Targets(
                    lowered,
                    WatchListTrimmer.fitToCapacity(input, lowered, targets.watchList()),
                    targets.dormantRules());
        } else {
            targets = new Targets(limits, allocation.watchList(), findDormantRules(allocation.watchList(), trends));
            // A list that reactivates dormant keys is one of several steps, and its keys become dormant after it.
            watchListFull = allocation.truncated()
                    && allocation.watchList().keySet().stream().noneMatch(key -> isDormant(key, trends));
            reactivations.recordStep(describeStep(allocation, trends));
            borderPolicy.recordPlan(allocation.newKeysPerSite(), input.nowMs());
        }
    }

    /** The held cut needs more watched keys than fit, and a later one may not. */
    private void releaseCutIfStalled(PlannerInput input, boolean isStalled) {
        if (isStalled && targets.limits().holdCut() && !input.reachableResult().isProved()) {
            borderPolicy.recordStall(input);
            targets = new Targets(targets.limits().withHeldCut(false), targets.watchList(), targets.dormantRules());
        }
    }

    private boolean repeatsReactivation(Outlook outlook, Limits limits, Allocation allocation) {
        List<Coverage> cuts = outlook.input().getReachableCertificates().stream()
                .map(certificate -> certificate.coverage())
                .toList();
        if (!cuts.equals(reactivatedCuts) || !limits.equals(targets.limits())) {
            reactivatedCuts = cuts;
            reactivations.clear();
        }
        return reactivations.isRepetition(
                describeStep(allocation, outlook.trends()), targets.watchList().keySet());
    }

    private static ReactivationHistory.Step describeStep(Allocation allocation, Map<Key, Trend> trends) {
        Set<Key> keys = allocation.watchList().keySet();
        return new ReactivationHistory.Step(
                keys,
                keys.stream().filter(key -> isDormant(key, trends)).collect(Collectors.toSet()),
                allocation.truncated());
    }

    private RoundCause findRoundCause(VerificationResult result) {
        if (!result.borderProved()) {
            return RoundCause.BORDER;
        } else if (!targets.watchList().keySet().containsAll(result.unprovedKeys())) {
            return RoundCause.UNWATCHED_KEY;
        }
        return result.unprovedKeys().stream().allMatch(key -> hasLevel(key, SlackLevel.EXACT))
                ? RoundCause.LATE_SITE
                : RoundCause.SLACK;
    }

    /** The ranking over all sites is left out if it is the same, or if the lost sites' borders alone leave it unproved. */
    private static List<VerificationResult> selectResults(PlannerInput input) {
        boolean allReachable = input.sites().stream().allMatch(PlannerInput.Site::reachable);
        return allReachable || !input.result().borderProved()
                ? List.of(input.reachableResult())
                : List.of(input.reachableResult(), input.result());
    }

    private static Set<Key> findExactKeys(List<VerificationResult> results, boolean exactCounts) {
        Set<Key> keys = new HashSet<>();
        for (VerificationResult result : results) {
            keys.addAll(result.unprovedKeys());
            if (exactCounts) {
                result.getRanking().forEach(bounds -> keys.add(bounds.key()));
            }
        }
        return keys;
    }

    /** While a site cannot lower its border, the ranks above the borders are resolved for the prefix. */
    private Map<Key, Target> addPrefixKeys(PlannerInput input, Limits limits, Map<Key, Target> retained) {
        VerificationResult result = input.reachableResult().aboveBorder();
        boolean isBorderRaised = input.hasGrowingBacklog()
                || input.getReachableCertificates().stream()
                        .anyMatch(certificate -> certificate.isAtCapacity(input.maxSiteCapacity()));
        if (result == null || !isBorderRaised) {
            return retained;
        }
        Map<Key, Target> watchList = new LinkedHashMap<>(retained);
        int freeUnits = WatchListTrimmer.getMaxRetainedUnits(limits) - WatchListTrimmer.sumUnits(watchList);
        double minEstimate = MIN_PREFIX_BORDER_RATIO * input.getReachableBorderSum();
        for (VerificationResult.Bounds bounds : result.getRanking()) {
            if (bounds.estimate() > minEstimate && result.unprovedKeys().contains(bounds.key())) {
                freeUnits -= watchList.containsKey(bounds.key()) ? 0 : Limits.getCapacityUnits(bounds.key());
                if (freeUnits >= 0 || watchList.containsKey(bounds.key())) {
                    watchList.put(bounds.key(), new Target(SlackLevel.EXACT, null, 0));
                }
            }
        }
        return watchList;
    }

    /** Returns the keys that leave the watch list on the assumption that their bounds stay tight. */
    private Map<Key, Rule> findDormantRules(Map<Key, Target> nextWatchList, Map<Key, Trend> trends) {
        return targets.watchList().keySet().stream()
                .filter(key -> !nextWatchList.containsKey(key))
                .map(trends::get)
                .filter(trend -> trend != null && trend.isInactive)
                .collect(Collectors.toMap(trend -> trend.key, Trend::getDormantRule));
    }

    private static boolean isDormant(Key key, Map<Key, Trend> trends) {
        return Objects.requireNonNull(trends.get(key)).isDormant;
    }

    /** A site that does not track a ranked key bounds it by its border, even when it is idle. */
    private boolean hasUnwatchedRange(PlannerInput input) {
        return input.isProved()
                && input.reachableResult().getRanking().stream()
                        .anyMatch(bounds -> bounds.lower() < bounds.upper()
                                && !targets.watchList().containsKey(bounds.key()));
    }

    /** What a lost site leaves open stays open, so asking for unrounded sums for it would be a round in every tick. */
    private static int chooseExactLevel(PlannerInput input) {
        return input.reachableResult().isProved() && !input.exactCounts()
                ? Forecast.MAX_NEGLIGIBLE_LEVEL
                : SlackLevel.EXACT;
    }

    private boolean hasLevel(Key key, int maxLevel) {
        Target target = targets.watchList().get(key);
        return target != null && target.guard() <= maxLevel;
    }
}
