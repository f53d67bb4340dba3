package io.edgetopk.protocol.planner;

import io.edgetopk.protocol.Key;
import io.edgetopk.protocol.Locators;
import io.edgetopk.protocol.certificate.Certificate;
import io.edgetopk.protocol.certificate.Limits;
import io.edgetopk.protocol.certificate.SlackLevel;
import io.edgetopk.protocol.certificate.VerificationResult;
import io.edgetopk.protocol.certificate.VerificationResult.Bounds;
import io.edgetopk.protocol.planner.Targets.Target;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a ranking's sites use locators, and which locators are *marked*, so that the sites send their names. To the
 * {@link Planner} a locator is a key like any other, and this class completes its targets (journal/locators.md).
 */
public final class NamingPolicy {
    /** A locator is marked when its upper bound is projected to reach this part of the k-th count. */
    private static final double MARK_RATIO = Double.parseDouble(System.getProperty("mr", "0.95"));

    private static final double YOUNG_MARK_RATIO = Double.parseDouble(System.getProperty("yr", "0.75"));

    private static final double MARK_DEVIATIONS = Double.parseDouble(System.getProperty("md", "2"));

    /** A mark that would be late in this many ticks is worth a plan. Any plan has those that are due before the next is expected. */
    private static final int MIN_LOOKAHEAD_TICKS = Integer.getInteger("la", 1);

    private static final int MAX_LOOKAHEAD_TICKS = 30;

    /** Locators end when this part of the tracked keys needs names anyway, and start again below the second. */
    private static final double MAX_NAMED_SHARE = 0.7;

    private static final double RESUMED_NAMED_SHARE = 0.5;

    /** A key can have a name and a locator at one site. So locators end at this part of the capacity, and start again below half of it. */
    private static final double MAX_CAPACITY_SHARE = 0.5;

    private final LocatorBalance balance = new LocatorBalance();
    private Targets planned = Targets.NONE;
    private Targets completed = Targets.NONE;
    private long changedAtMs = Long.MIN_VALUE;

    /** Call before {@link Planner#update}. Moves the target of each marked locator to the names that the sites have sent for it. */
    public void prepareUpdate(PlannerInput input, Planner planner, Locators function) {
        balance.update(input, completed.limits().allowsLocators());
        if (completed.markedLocators().isEmpty()) {
            return;
        }
        Map<Key, Target> names = new LinkedHashMap<>();
        Set<Key> replaced = new HashSet<>();
        Set<Key> unnamed = new HashSet<>();
        for (Bounds bounds : input.reachableResult().candidates()) {
            Key locator = function.computeLocator(bounds.key());
            Target target = completed.markedLocators().contains(locator) ? completed.watchList().get(locator) : null;
            if (target != null && bounds.key().isLocator()) {
                unnamed.add(locator);
            } else if (target != null && !completed.watchList().containsKey(bounds.key()) && replaced.add(locator)) {
                names.put(bounds.key(), new Target(target.guard(), null, 0));
            }
        }
        replaced.removeAll(unnamed);
        if (!names.isEmpty() && WatchListTrimmer.sumUnits(completed.watchList()) + WatchListTrimmer.sumUnits(names) <= completed.limits().capacity()) {
            planned = planner.replaceWatchedKeys(replaced, names);
            completed = completed.replaceKeys(replaced, names);
        }
    }

    /** Returns {@code targets}, which {@code planner} has chosen for {@code input}, with the limits and the marks of locators. */
    public Targets completeTargets(PlannerInput input, Planner planner, Targets targets, Locators function) {
        Limits limits = targets.limits().withLocators(function.getBitCount(), allowsLocators(input, targets.limits()));
        Map<Key, Trend> trends = planner.getTrends();
        if (targets.equals(planned)
                && limits.equals(completed.limits())
                && completed.markedLocators().containsAll(findLocatorsToName(input, trends, MIN_LOOKAHEAD_TICKS))) {
            return completed;
        }
        long elapsedTicks = changedAtMs == Long.MIN_VALUE ? 0 : (input.nowMs() - changedAtMs) / input.tickMs();
        Set<Key> marks = findLocatorsToName(input, trends, (int) Math.min(MAX_LOOKAHEAD_TICKS, MIN_LOOKAHEAD_TICKS + Math.max(Integer.getInteger("lb", 1), elapsedTicks)));
        boolean keepsList = targets.watchList().equals(planned.watchList());
        completed.markedLocators().stream()
                .filter(locator -> keepsList || targets.watchList().containsKey(locator))
                .forEach(marks::add);
        if (!limits.allowsLocators()) {
            targets.watchList().keySet().stream().filter(Key::isLocator).forEach(marks::add);
        }
        if (targets.equals(planned) && input.isProved() && limits.allowsLocators()) {
            balance.recordPlan();
        }
        planned = targets;
        changedAtMs = input.nowMs();
        completed = new Targets(limits, addMarks(targets, marks), targets.dormantRules(), marks);
        return completed;
    }

    /** A key that is exact without a rule is not on the watch list, but needs a rule for its name. */
    private static Map<Key, Target> addMarks(Targets targets, Set<Key> marks) {
        Map<Key, Target> watchList = new LinkedHashMap<>(targets.watchList());
        int freeUnits = targets.limits().capacity() / 2 - WatchListTrimmer.sumUnits(watchList);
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
    private boolean allowsLocators(PlannerInput input, Limits limits) {
        if (limits.dormancyThreshold() > 0 || input.dormantKeyCount() > 0 || !balance.isPositive() || Boolean.getBoolean("noloc")) {
            return false;
        }
        boolean wasAllowed = completed.limits().allowsLocators();
        double maxUnits = MAX_CAPACITY_SHARE * input.maxSiteCapacity() / (wasAllowed ? 1 : 2);
        for (Certificate certificate : input.getReachableCertificates()) {
            boolean hasReported = certificate.planEpoch() > 0;
            if ((hasReported && !certificate.coverage().findsLocators()) || certificate.getCapacityUnits() > maxUnits) {
                return false;
            }
        }
        VerificationResult result = input.reachableResult();
        long namedCount = result.candidates().stream()
                .filter(bounds -> bounds.estimate() >= 0.95 * result.getKthEstimate())
                .count();
        return namedCount <= (wasAllowed ? MAX_NAMED_SHARE : RESUMED_NAMED_SHARE) * result.trackedKeyCount();
    }

    /** Returns the locators that are unproved, or may be ranked within {@code ticks}, the largest first. */
    private Set<Key> findLocatorsToName(PlannerInput input, Map<Key, Trend> trends, int ticks) {
        Set<Key> locators = new LinkedHashSet<>();
        ageTicks = input.getAgeTicks();
        for (VerificationResult result : List.of(input.reachableResult(), input.result())) {
            List<Bounds> candidates = result.candidates();
            if (candidates.stream().noneMatch(bounds -> bounds.key().isLocator())) {
                continue;
            }
            double kthCount = candidates.stream()
                    .mapToDouble(bounds -> -((bounds.estimate() + bounds.upper()) / 2.0 + ticks * getGrowth(input, bounds, trends)))
                    .sorted()
                    .skip(result.k() - 1L)
                    .map(negated -> -negated)
                    .findFirst()
                    .orElse(0);
            for (Bounds bounds : candidates) {
                if (bounds.key().isLocator()
                        && ((result.unprovedKeys().contains(bounds.key()) && (Boolean.getBoolean("mu") || completed.watchList().containsKey(bounds.key())))
                                || (bounds.estimate() + bounds.upper()) / 2.0 + computeMaxGrowth(input, bounds, trends, ticks) >= (trends.isEmpty() ? YOUNG_MARK_RATIO : MARK_RATIO) * kthCount)) {
                    locators.add(bounds.key());
                }
            }
        }
        return locators;
    }

    /** Before there are slopes, a key keeps its share. */
    private static double getGrowth(PlannerInput input, Bounds bounds, Map<Key, Trend> trends) {
        Trend trend = trends.get(bounds.key());
        return trend == null ? getMeanGrowth(input, bounds) : trend.growth;
    }

    private static double getMeanGrowth(PlannerInput input, Bounds bounds) {
        return bounds.estimate() / Math.max(1, ageTicks);
    }
    private static double ageTicks;

    private static double computeMaxGrowth(PlannerInput input, Bounds bounds, Map<Key, Trend> trends, int ticks) {
        Trend trend = trends.get(bounds.key());
        double growth = ticks * getGrowth(input, bounds, trends);
        double deviation = Math.max(Math.sqrt(ticks * getMeanGrowth(input, bounds)), trend == null ? 0 : trend.getUncertainty(ticks, 0, 0));
        return growth + MARK_DEVIATIONS * deviation;
    }
}
