package io.edgetopk.protocol.planner;

import io.edgetopk.protocol.Key;
import io.edgetopk.protocol.certificate.Guard;
import io.edgetopk.protocol.certificate.Limits;
import io.edgetopk.protocol.certificate.Share;
import io.edgetopk.protocol.certificate.Verdict;
import io.edgetopk.protocol.certificate.Verdict.Bounds;
import io.edgetopk.protocol.planner.Targets.Target;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Resolution and reallocation after Babcock and Olston, "Distributed Top-K Monitoring" (SIGMOD 2003).
 *
 * <p>While the order is unproved, the targets ask for the exact counts of the watch list. Once it is proved, they
 * divide each gap between neighbours evenly among the sites.
 */
public final class Planner {
    private static final Target EXACT = new Target(Guard.EXACT, null, 0);
    private static final double MAX_BORDER_RATIO = 0.5;
    private static final long HOLD_DELAY_MS = 3000;

    private Targets targets = new Targets(Limits.NONE, Map.of());
    private boolean reallocationDue = true;
    private double borderRatio = MAX_BORDER_RATIO;
    private long provedAtMs = Long.MIN_VALUE;

    /** Returns the targets for {@code situation}, which are usually the previous ones. */
    public Targets update(Situation situation) {
        if (provedAtMs == Long.MIN_VALUE || situation.reachableVerdict().isProved()) {
            provedAtMs = situation.nowMs();
        }
        int capacity = Math.min(
                Limits.MAX_CAPACITY,
                situation.maxTrackedEntries() / Math.max(1, situation.sites().size()));
        if (situation.isProved()
                && !reallocationDue
                && chooseLimits(situation, capacity).equals(targets.limits())) {
            return targets;
        }
        Map<Key, Target> watchList = new LinkedHashMap<>();
        int maxWatched = Math.min(capacity, 4 * situation.verdict().k() + 1000);
        addWatchedKeys(situation.reachableVerdict(), watchList, maxWatched);
        addWatchedKeys(situation.verdict(), watchList, maxWatched);
        if (situation.isProved()) {
            divideSlack(situation, watchList);
        } else if (watchList.size() == maxWatched) {
            borderRatio /= 2;
        }
        reallocationDue = !situation.isProved();
        targets = new Targets(chooseLimits(situation, capacity), watchList);
        return targets;
    }

    private void addWatchedKeys(Verdict verdict, Map<Key, Target> watchList, int maxWatched) {
        List<Bounds> ranking = verdict.getRanking();
        long threshold = ranking.isEmpty() ? 0 : ranking.get(ranking.size() - 1).lower();
        for (Bounds bounds : verdict.candidates()) {
            boolean near = bounds.upper() >= (targets.watchList().containsKey(bounds.key()) ? 0.5 : 0.9) * threshold;
            if (watchList.size() < maxWatched && (near || verdict.unprovedKeys().contains(bounds.key()))) {
                watchList.put(bounds.key(), EXACT);
            }
        }
    }

    private static void divideSlack(Situation situation, Map<Key, Target> watchList) {
        List<Bounds> candidates = situation.verdict().candidates();
        int k = situation.verdict().k();
        for (int index = 0; index < candidates.size(); index++) {
            Bounds bounds = candidates.get(index);
            Guard guard = situation.exactCounts() && index < k ? Guard.EXACT : Guard.WIDE;
            if (index == 0) {
                watchList.replace(bounds.key(), new Target(guard, null, 0));
            } else {
                Bounds predecessor = candidates.get(Math.min(index, k) - 1);
                long gap = Math.max(0, predecessor.estimate() - bounds.estimate() - 1);
                watchList.replace(
                        bounds.key(),
                        new Target(
                                guard,
                                predecessor.key(),
                                gap / situation.sites().size()));
            }
        }
    }

    private Limits chooseLimits(Situation situation, int capacity) {
        Verdict verdict = situation.reachableVerdict();
        boolean holdCut = situation.nowMs() - provedAtMs > HOLD_DELAY_MS;
        if (verdict.candidates().size() < verdict.k()) {
            // No k-th count is known, so each site sends its own largest keys.
            return new Limits(0, Math.min(capacity, 3 * verdict.k() * (holdCut ? Limits.MAX_KEY_WEIGHT : 1)), holdCut);
        }
        double eventCount = situation.sites().stream()
                .filter(Situation.Site::reachable)
                .mapToDouble(site -> site.certificate().watermark())
                .sum();
        long share = Share.divide(
                borderRatio * verdict.candidates().get(verdict.k() - 1).estimate(), eventCount);
        long current = targets.limits().borderShare();
        boolean close = share > 0.77 * current && share < 1.4 * current;
        return new Limits(close ? current : share, capacity, holdCut);
    }
}
