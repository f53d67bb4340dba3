package io.edgetopk.protocol.planner;

import io.edgetopk.protocol.Key;
import io.edgetopk.protocol.certificate.Limits;
import io.edgetopk.protocol.certificate.SlackLevel;
import io.edgetopk.protocol.certificate.VerificationResult;
import io.edgetopk.protocol.planner.SlackAllocator.Allocation;
import io.edgetopk.protocol.planner.SlackAllocator.Constraints;
import io.edgetopk.protocol.planner.Targets.Target;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Decides when to change the sites' rules. It changes them for one of three reasons:
 *
 * <ol>
 *   <li>the order is unproved, which starts a resolution round for the exact counts of the unproved keys;
 *   <li>the slack is about to run out, so one plan now is cheaper than a round in the next tick;
 *   <li>wider guards would save more bytes than the plan takes.
 * </ol>
 *
 * <p>A poor decision costs bytes or time, never a wrong answer: the verifier does not trust the planner.
 */
public final class Planner {
    private static final long REVIEW_INTERVAL_MS = 5000;

    /** Savings are counted over at most this many ticks, and must exceed the plan's cost. */
    private static final double MAX_PAYBACK_TICKS = 100;

    /** The targets, which are {@code urgent} if the sites that lack them must report again at once. */
    public record Decision(Targets targets, boolean urgent) {}

    private final TrendTracker trendTracker = new TrendTracker();
    private final BorderPolicy borderPolicy = new BorderPolicy();
    private Targets targets = new Targets(Limits.NONE, Map.of());
    private boolean resolving;

    /** True while the capacity limits the watch list. More rounds would not help, so it changes only at reviews. */
    private boolean watchListFull;

    private long reviewedAtMs = Long.MIN_VALUE;

    public Decision update(PlannerInput input) {
        Map<Key, Trend> trends = trendTracker.update(input);
        Limits limits = borderPolicy.chooseLimits(input, targets.limits());
        watchListFull &= limits.capacity() <= targets.limits().capacity();
        boolean wasResolving = resolving;
        resolving = !input.reachableResult().isProved();
        if (!input.reachableResult().borderProved()
                || input.getReachableCertificates().isEmpty()) {
            // Every key is in doubt, and which ones matter shows only when the borders are down.
            targets = new Targets(limits, targets.watchList());
            return new Decision(targets, resolving);
        }
        List<VerificationResult> results = selectResults(input);
        List<Forecast> forecasts = IntStream.range(0, results.size())
                .mapToObj(index -> new Forecast(results.get(index), trends, /* includeLost= */ index > 0))
                .toList();
        Set<Key> exactKeys = findExactKeys(results, input.exactCounts());
        if (input.getReachableCertificates().stream().allMatch(certificate -> certificate.getBorder() == 0)) {
            // Every unwatched count is exact already. Watching more would only take a lost site's capacity at its
            // return.
            exactKeys.retainAll(targets.watchList().keySet());
        }

        boolean roundNeeded = !input.isProved() && !exactKeys.stream().allMatch(this::isExact);
        boolean planNeeded = !limits.equals(targets.limits())
                || (!watchListFull && (roundNeeded || forecasts.stream().anyMatch(this::isSlackRunningOut)));
        if (!planNeeded && input.nowMs() - REVIEW_INTERVAL_MS < reviewedAtMs) {
            return new Decision(targets, !input.isProved());
        }
        reviewedAtMs = input.nowMs();

        int k = input.result().k();
        SlackAllocator allocator = new SlackAllocator(
                forecasts,
                targets.watchList(),
                k,
                input.getReachableCertificates().size());
        Allocation allocation = allocator.allocate(
                new Constraints(exactKeys, !(resolving && wasResolving), limits.capacity()), input.getAgeTicks());
        double savedBytes = (allocator.estimateCurrentBytes(trends) - allocation.reportBytes())
                * Math.min(allocation.horizonTicks(), MAX_PAYBACK_TICKS);
        if (!planNeeded && !roundNeeded && savedBytes < allocation.planBytes()) {
            return new Decision(targets, !input.isProved());
        }
        if (borderPolicy.prefersLowerBorder(input, limits, allocation.newKeysPerSite())) {
            targets = new Targets(borderPolicy.lowerBorder(input, limits), targets.watchList());
        } else {
            targets = new Targets(limits, allocation.watchList());
            watchListFull = allocation.truncated();
        }
        return new Decision(targets, roundNeeded || resolving);
    }

    /** The ranking over all sites is left out if it is the same, or if the lost sites' borders make it hopeless. */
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

    private boolean isSlackRunningOut(Forecast forecast) {
        return forecast.isSlackRunningOut(targets.watchList());
    }

    private boolean isExact(Key key) {
        Target target = targets.watchList().get(key);
        return target != null && target.guard() == SlackLevel.EXACT;
    }
}
