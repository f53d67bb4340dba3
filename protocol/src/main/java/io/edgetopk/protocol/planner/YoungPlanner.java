package io.edgetopk.protocol.planner;

import io.edgetopk.protocol.Key;
import io.edgetopk.protocol.certificate.Certificate;
import io.edgetopk.protocol.certificate.Limits;
import io.edgetopk.protocol.certificate.SlackLevel;
import io.edgetopk.protocol.certificate.VerificationResult;
import io.edgetopk.protocol.certificate.VerificationResult.Bounds;
import io.edgetopk.protocol.planner.Targets.Target;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * Plans the first seconds of a ranking's counts, after its creation, its first events or a new period. One cut shows no
 * slopes, so nothing is forecast. The first plan sets the borders and makes every key near rank k exact, which proves that cut
 * and, with its margin, the next ones. Only keys far from rank k leave the list, so a site that replies late is rarely a plan behind.
 */
final class YoungPlanner {
    /** The slopes have this many ticks of samples when {@link SlackAllocator} takes over. */
    private static final int YOUNG_TICKS = 5;
    /** A plan watches the keys whose upper bounds reach this part of the k-th count. The planned borders add up to 0.15 to those. */
    private static final double WATCH_RATIO = 0.75;
    /** An unwatched key needs a further plan from this part on. */
    private static final double REPLAN_RATIO = 0.93;
    /** A small k-th count is mostly noise, so the two margins are at least this many of its standard deviations. */
    private static final double WATCH_DEVIATIONS = 2.5;

    private static final double REPLAN_DEVIATIONS = 1.5;

    /** The margins are filled only up to this many keys for each rank. */
    private static final int MAX_NOISY_KEYS_PER_RANK = 3;

    /** A further plan releases the keys below this part of the least count that it watches. */
    private static final double RELEASE_RATIO = 0.5;

    /** More candidates than this for each rank mean flat counts, for which lower borders are cheaper than names. */
    private static final int MAX_WATCHED_KEYS_PER_RANK = 4;
    /** A window whose total falls by this factor at once has started a new period. */
    private static final int NEW_PERIOD_RATIO = 4;

    private static final Target EXACT = new Target(SlackLevel.EXACT, null, 0);

    private long youngUntilMs = Long.MIN_VALUE;
    private double previousTotal;

    /**
     * Returns the next targets, or nothing if the counts are not young or one round cannot prove them.
     *
     * @param limits those that suit the present counts
     */
    Optional<Targets> chooseTargets(PlannerInput input, Targets current, Limits limits) {
        VerificationResult result = input.reachableResult();
        boolean isStart = takeStart(input, current);
        if (isStart) {
            youngUntilMs = input.nowMs() + (long) YOUNG_TICKS * input.tickMs();
        }
        if (input.nowMs() >= youngUntilMs || limits.borderShare() == 0 || !(isStart || result.borderProved())) {
            return Optional.empty();
        }
        Predicate<Bounds> needsRule = createRuleFilter(input, limits);
        Map<Key, Target> watchList = isStart ? Map.of() : current.watchList();
        if (isStart || needsMoreKeys(result, watchList, needsRule)) {
            watchList = selectKeys(input, limits, watchList, needsRule, isStart);
        }
        // Most young cuts need a round, and the next cut must not replace them before their proof.
        boolean holdsCut = !result.isProved()
                && input.getReachableCertificates().stream()
                        .noneMatch(certificate -> certificate.isAtCapacity(input.maxSiteCapacity()));
        Limits youngLimits = CapacityPolicy.allowForGrowth(input, limits.withExpiryLevel(SlackLevel.EXACT))
                .withHeldCut(holdsCut);
        boolean fits = watchList.size() <= MAX_WATCHED_KEYS_PER_RANK * result.k()
                && WatchListTrimmer.sumUnits(watchList) <= WatchListTrimmer.getMaxRetainedUnits(youngLimits);
        if (!fits || youngLimits.dormancyThreshold() > 0) {
            youngUntilMs = Long.MIN_VALUE;
            return Optional.empty();
        }
        return Optional.of(new Targets(youngLimits, watchList, Map.of()));
    }

    /**
     * Returns true if the counts have k keys, and no leader has planned a border for them. With a lost site's counts there are two
     * rankings to prove, which is left to {@link SlackAllocator}.
     */
    private boolean takeStart(PlannerInput input, Targets current) {
        double total = input.getTotal();
        boolean isNewPeriod = input.hasWindow() && total * NEW_PERIOD_RATIO < previousTotal;
        previousTotal = total;
        boolean isUnplanned = current.limits().borderShare() == 0
                && input.getReachableCertificates().stream()
                        .allMatch(certificate -> certificate.limits().borderShare() == 0);
        boolean hasLostCounts = input.getReachableTotal() < total;
        return (isNewPeriod || isUnplanned)
                && !hasLostCounts
                && input.reachableResult().getKthEstimate() > 0;
    }

    /** Under borders of 0 every count is exact without a rule, but a site sends the name for a locator only if a rule requests it. */
    private static Predicate<Bounds> createRuleFilter(PlannerInput input, Limits limits) {
        List<Certificate> certificates = input.getReachableCertificates();
        if (certificates.stream().anyMatch(certificate -> certificate.getBorderFor(limits.borderShare()) > 0)) {
            return bounds -> true;
        }
        boolean expectsLocators = certificates.stream()
                        .allMatch(certificate -> certificate.planEpoch() == 0
                                || certificate.coverage().findsLocators())
                && !NamingPolicy.isKthCountTooSmall(
                        input.reachableResult(),
                        certificates.stream()
                                .anyMatch(certificate -> certificate.limits().allowsLocators()));
        return bounds -> bounds.lower() < bounds.estimate()
                || (expectsLocators && input.keys().getLocators().shortensName(bounds.key()));
    }

    /** The first cut can be too small to tell flat counts from noise, so its plan always fits. */
    private static Map<Key, Target> selectKeys(
            PlannerInput input, Limits limits, Map<Key, Target> current, Predicate<Bounds> needsRule, boolean isStart) {
        VerificationResult result = input.reachableResult();
        long kthCount = result.getKthEstimate();
        double minCount = computeMinCount(kthCount, WATCH_RATIO, WATCH_DEVIATIONS);
        double plannedBorderSum = input.getReachableCertificates().stream()
                .mapToDouble(certificate -> (double) certificate.getBorderFor(limits.borderShare()))
                .sum();
        double borderRatio = Math.min(1, plannedBorderSum / Math.max(1, input.getReachableBorderSum()));
        Map<Key, Target> watchList = new LinkedHashMap<>();
        for (Bounds bounds : result.candidates()) {
            double upper = bounds.estimate() + borderRatio * (bounds.upper() - bounds.estimate());
            boolean isWatched = current.containsKey(bounds.key());
            // A round must keep the keys that the previous one has resolved, or two lists can alternate.
            boolean isNear = upper >= (isWatched ? RELEASE_RATIO : 1) * minCount
                    && (watchList.size() < MAX_NOISY_KEYS_PER_RANK * result.k() || (isWatched && !result.isProved()));
            boolean isNeeded = !isStart
                    && (upper >= REPLAN_RATIO * kthCount
                            || result.unprovedKeys().contains(bounds.key()));
            if ((isNear || isNeeded) && needsRule.test(bounds)) {
                watchList.put(bounds.key(), EXACT);
            }
        }
        return watchList;
    }

    private static boolean needsMoreKeys(
            VerificationResult result, Map<Key, Target> watchList, Predicate<Bounds> needsRule) {
        double minCount = computeMinCount(result.getKthEstimate(), REPLAN_RATIO, REPLAN_DEVIATIONS);
        return result.candidates().stream()
                .filter(bounds -> !EXACT.equals(watchList.get(bounds.key())) && needsRule.test(bounds))
                .anyMatch(bounds -> result.unprovedKeys().contains(bounds.key())
                        || (bounds.lower() < bounds.upper() && bounds.upper() >= minCount));
    }

    private static double computeMinCount(long kthCount, double ratio, double deviations) {
        return Math.min(ratio * kthCount, kthCount - deviations * Math.sqrt((double) kthCount));
    }
}
