package io.edgetopk.protocol.planner;

import io.edgetopk.protocol.Key;
import io.edgetopk.protocol.Locators;
import io.edgetopk.protocol.certificate.Limits;
import io.edgetopk.protocol.certificate.LocatorMode;
import io.edgetopk.protocol.certificate.SlackLevel;
import io.edgetopk.protocol.certificate.VerificationResult;
import io.edgetopk.protocol.certificate.VerificationResult.Bounds;
import io.edgetopk.protocol.planner.Targets.Target;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Decides whether a ranking's sites use locators, and which locators are <i>marked</i>, so that the sites send their names. To the
 * {@link Planner} a locator is a key like any other, and this class completes its targets (journal/locators.md).
 */
public final class NamingPolicy {
    /** A locator is marked when it may reach this part of the k-th count, or the second while there are no trends. */
    private static final double MARK_RATIO = 0.95;

    private static final double YOUNG_MARK_RATIO = 0.75;
    private static final double MARK_DEVIATIONS = 2;

    /** A mark that the next tick needs is worth a plan. Any plan also has those that are due before the next is expected. */
    private static final int MIN_LOOKAHEAD_TICKS = 2;

    private static final int MAX_LOOKAHEAD_TICKS = 30;

    /** Among small counts nearly every key is within the noise of rank k. A later candidate is marked only if it is tied or watched. */
    private static final int MAX_MARKED_KEYS_PER_RANK = 3;

    /** Locators end when this part of the tracked keys needs names anyway, and start again below the second. */
    private static final double MAX_NAMED_SHARE = 0.7;

    private static final double RESUMED_NAMED_SHARE = 0.5;

    /** Below this k-th count, any new key may be ranked, and no name wins a tie against a locator. They start again at twice that. */
    private static final long MIN_KTH_COUNT = 2;

    /** A key can have both entries at one site. So locators end at this part of the capacity, and start again below half of it. */
    private static final double MAX_CAPACITY_SHARE = 0.5;

    private final LocatorBalance balance = new LocatorBalance();

    /** The planner's targets, and what this class has made of them. */
    private Targets planned = Targets.NONE;

    private Targets completed = Targets.NONE;
    private long changedAtMs = Long.MIN_VALUE;

    /** Call before {@link Planner#update}. Moves the target of each marked locator to the largest name that the sites have sent for it. */
    public void prepareUpdate(PlannerInput input, Planner planner, Locators function) {
        balance.update(input, completed.limits().allowsLocators());
        if (completed.markedLocators().isEmpty()) {
            return;
        }
        Map<Key, Target> names = new LinkedHashMap<>();
        Set<Key> replaced = new HashSet<>();
        Set<Key> namedLocators = new HashSet<>();
        Set<Key> stillNeeded = new HashSet<>();
        for (Bounds bounds : input.reachableResult().candidates()) {
            Key locator = function.computeLocator(bounds.key());
            Target target = completed.markedLocators().contains(locator)
                    ? completed.watchList().get(locator)
                    : null;
            if (target != null && bounds.key().isLocator()) {
                stillNeeded.add(locator);
            } else if (target != null
                    && namedLocators.add(locator)
                    && !completed.watchList().containsKey(bounds.key())) {
                replaced.add(locator);
                names.put(bounds.key(), new Target(target.guard(), null, 0));
            }
        }
        replaced.removeAll(stillNeeded);
        int units = WatchListTrimmer.sumUnits(completed.watchList()) + WatchListTrimmer.sumUnits(names);
        if (!names.isEmpty() && units <= completed.limits().capacity()) {
            planned = planner.replaceWatchedKeys(replaced, names);
            completed = completed.replaceKeys(replaced, names);
        }
    }

    /** Returns {@code targets}, which {@code planner} has chosen for {@code input}, with the limits and the marks of locators. */
    public Targets completeTargets(PlannerInput input, Planner planner, Targets targets, Locators function) {
        Limits limits = targets.limits().withLocators(function.getBitCount(), chooseMode(input, targets.limits()));
        Map<Key, Trend> trends = planner.getTrends();
        if (targets.equals(planned) && limits.equals(completed.limits())) {
            if (completed.markedLocators().containsAll(findLocatorsToName(input, trends, 1))) {
                return completed;
            } else if (input.isProved()) {
                balance.recordPlan();
            }
        }
        long elapsedTicks = changedAtMs == Long.MIN_VALUE ? 0 : (input.nowMs() - changedAtMs) / input.tickMs();
        Set<Key> marks = findLocatorsToName(
                input, trends, (int) Math.max(MIN_LOOKAHEAD_TICKS, Math.min(MAX_LOOKAHEAD_TICKS, elapsedTicks + 1)));
        boolean keepsList = targets.watchList().equals(planned.watchList());
        completed.markedLocators().stream()
                .filter(locator -> keepsList || targets.watchList().containsKey(locator))
                .forEach(marks::add);
        if (limits.locatorMode() == LocatorMode.OFF) {
            targets.watchList().keySet().stream().filter(Key::isLocator).forEach(marks::add);
        }
        planned = targets;
        changedAtMs = input.nowMs();
        completed = new Targets(limits, addMarks(targets, marks), targets.dormantRules(), marks);
        return completed;
    }

    /** A key that is exact without a rule is not on the watch list, but needs a rule for its name. */
    private static Map<Key, Target> addMarks(Targets targets, Set<Key> marks) {
        Map<Key, Target> watchList = new LinkedHashMap<>(targets.watchList());
        int freeUnits = WatchListTrimmer.getMaxRetainedUnits(targets.limits()) - WatchListTrimmer.sumUnits(watchList);
        marks.stream()
                .filter(locator -> !targets.watchList().containsKey(locator))
                .limit(Math.max(0, freeUnits))
                .forEach(locator -> watchList.put(locator, new Target(SlackLevel.EXACT, null, 0)));
        return watchList;
    }

    /**
     * Only names become dormant. And while one site cannot find its keys by locator, a key that is known only by that would need
     * two rounds: one for its name, and one for its count at that site.
     */
    private LocatorMode chooseMode(PlannerInput input, Limits limits) {
        boolean cannotFind = input.getReachableCertificates().stream()
                .anyMatch(certificate ->
                        certificate.planEpoch() > 0 && !certificate.coverage().findsLocators());
        if (cannotFind || limits.dormancyThreshold() > 0 || input.dormantKeyCount() > 0) {
            return LocatorMode.OFF;
        }
        return balance.isPositive() && suitsLocators(input) ? LocatorMode.ON : LocatorMode.PAUSED;
    }

    private boolean suitsLocators(PlannerInput input) {
        boolean wereAllowed = completed.limits().allowsLocators();
        double maxUnits = MAX_CAPACITY_SHARE * input.maxSiteCapacity() / (wereAllowed ? 1 : 2);
        if (input.getReachableCertificates().stream()
                .anyMatch(certificate -> certificate.getCapacityUnits() > maxUnits)) {
            return false;
        }
        VerificationResult result = input.reachableResult();
        if (result.candidates().isEmpty()) {
            return true;
        } else if (isKthCountTooSmall(result, wereAllowed)) {
            return false;
        }
        long namedCount = result.candidates().stream()
                .filter(bounds -> bounds.estimate() >= MARK_RATIO * result.getKthEstimate())
                .count();
        return namedCount <= (wereAllowed ? MAX_NAMED_SHARE : RESUMED_NAMED_SHARE) * result.trackedKeyCount();
    }

    static boolean isKthCountTooSmall(VerificationResult result, boolean wereAllowed) {
        return result.getKthEstimate() < MIN_KTH_COUNT * (wereAllowed ? 1 : 2);
    }

    /**
     * Returns the locators that may be ranked within {@code ticks}, the largest first. One that is unproved only by the borders
     * often drops out once it is watched, but would otherwise need a second round. A round names every locator that is tied at rank k,
     * however the others grow, because each name loses its tie to the next locator.
     */
    private Set<Key> findLocatorsToName(PlannerInput input, Map<Key, Trend> trends, int ticks) {
        Set<Key> locators = new LinkedHashSet<>();
        for (VerificationResult result : List.of(input.reachableResult(), input.result())) {
            List<Bounds> candidates = result.candidates();
            if (candidates.stream().noneMatch(bounds -> bounds.key().isLocator())) {
                continue;
            }
            var projection = new Projection(trends, ticks, Math.max(1, input.getAgeTicks()));
            double minCount = (trends.isEmpty() ? YOUNG_MARK_RATIO : MARK_RATIO)
                    * candidates.stream()
                            .map(projection::estimateCount)
                            .sorted(Comparator.reverseOrder())
                            .skip(result.k() - 1L)
                            .findFirst()
                            .orElse(0.0);
            for (int index = 0; index < candidates.size(); index++) {
                Bounds bounds = candidates.get(index);
                Key key = bounds.key();
                if (index >= MAX_MARKED_KEYS_PER_RANK * result.k()
                        && bounds.estimate() < result.getKthEstimate()
                        && !completed.watchList().containsKey(key)) {
                    continue;
                }
                if (key.isLocator()
                        && (result.unprovedKeys().contains(key)
                                || (!result.isProved() && bounds.estimate() >= result.getKthEstimate())
                                || projection.estimateCount(bounds) + projection.estimateMargin(bounds) >= minCount)) {
                    locators.add(key);
                }
            }
        }
        return locators;
    }

    /** The counts in {@code ticks}. Without a trend, a key keeps its share. */
    private record Projection(Map<Key, Trend> trends, int ticks, double ageTicks) {
        /** Takes half of the borders of the sites that do not track the key. */
        double estimateCount(Bounds bounds) {
            Trend trend = trends.get(bounds.key());
            return bounds.estimate() / 2.0
                    + bounds.upper() / 2.0
                    + ticks * (trend == null ? bounds.estimate() / ageTicks : trend.growth);
        }

        /** A site's first event of a key has no slope, so the noise is at least that of the mean rate. */
        double estimateMargin(Bounds bounds) {
            Trend trend = trends.get(bounds.key());
            return MARK_DEVIATIONS
                    * Math.max(
                            Math.sqrt(ticks * (bounds.estimate() / ageTicks)),
                            trend == null ? 0 : trend.getUncertainty(ticks, 0, 0));
        }
    }
}
