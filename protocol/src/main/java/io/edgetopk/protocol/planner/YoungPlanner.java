package io.edgetopk.protocol.planner;

import io.edgetopk.protocol.Key;
import io.edgetopk.protocol.certificate.Limits;
import io.edgetopk.protocol.certificate.SlackLevel;
import io.edgetopk.protocol.certificate.VerificationResult;
import io.edgetopk.protocol.certificate.VerificationResult.Bounds;
import io.edgetopk.protocol.planner.Targets.Target;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;

/**
 * Plans the first seconds of a ranking's counts, after its creation, its first events or a new period. One cut shows no
 * slopes, so nothing is forecast. The first plan sets the borders and makes every key near rank k exact, which proves that cut
 * and, with its margin, the next ones. The list only grows, so a site that replies late is never a plan behind.
 */
final class YoungPlanner {
    /** The slopes have this many ticks of samples when {@link SlackAllocator} takes over. */
    private static final int YOUNG_TICKS = 5;
    /** A plan watches the keys whose upper bounds reach this part of the k-th count. The planned borders add up to 0.15 to those. */
    private static final double WATCH_RATIO = 0.75;
    /** An unwatched key needs a further plan from this part on. */
    private static final double REPLAN_RATIO = 0.93;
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
        Map<Key, Target> watchList = new LinkedHashMap<>(isStart ? Map.of() : current.watchList());
        if (hasBorder(input, limits) && (isStart || needsMoreKeys(result, watchList))) {
            for (Bounds bounds : result.candidates()) {
                if (bounds.upper() >= WATCH_RATIO * result.getKthEstimate()) {
                    watchList.put(bounds.key(), EXACT);
                }
            }
        }
        Limits youngLimits = CapacityPolicy.allowForGrowth(input, limits.withExpiryLevel(SlackLevel.EXACT));
        boolean fits = watchList.size() <= MAX_WATCHED_KEYS_PER_RANK * result.k()
                && WatchListTrimmer.sumUnits(watchList) <= WatchListTrimmer.getMaxRetainedUnits(youngLimits);
        if (!fits || youngLimits.holdCut() || youngLimits.dormancyThreshold() > 0) {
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

    /** Under borders of 0 every count is exact without a rule. */
    private static boolean hasBorder(PlannerInput input, Limits limits) {
        return input.getReachableCertificates().stream()
                .anyMatch(certificate -> certificate.getBorderFor(limits.borderShare()) > 0);
    }

    private static boolean needsMoreKeys(VerificationResult result, Map<Key, Target> watchList) {
        return result.candidates().stream()
                .filter(bounds -> !EXACT.equals(watchList.get(bounds.key())))
                .anyMatch(bounds -> result.unprovedKeys().contains(bounds.key())
                        || (bounds.lower() < bounds.upper()
                                && bounds.upper() >= REPLAN_RATIO * result.getKthEstimate()));
    }
}
