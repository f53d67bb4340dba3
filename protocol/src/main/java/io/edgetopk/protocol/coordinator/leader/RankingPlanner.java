package io.edgetopk.protocol.coordinator.leader;

import io.edgetopk.protocol.Key;
import io.edgetopk.protocol.certificate.DormantKeys;
import io.edgetopk.protocol.certificate.Limits;
import io.edgetopk.protocol.certificate.SlackLevel;
import io.edgetopk.protocol.certificate.VerificationResult;
import io.edgetopk.protocol.certificate.Verifier;
import io.edgetopk.protocol.coordinator.CoordinatorSettings;
import io.edgetopk.protocol.coordinator.ParallelRunner;
import io.edgetopk.protocol.coordinator.state.Publication;
import io.edgetopk.protocol.coordinator.state.RankedSite;
import io.edgetopk.protocol.coordinator.state.RankingRegistry;
import io.edgetopk.protocol.coordinator.state.RankingScope;
import io.edgetopk.protocol.coordinator.state.RankingState;
import io.edgetopk.protocol.planner.NamingPolicy;
import io.edgetopk.protocol.planner.PlanBuilder;
import io.edgetopk.protocol.planner.Planner;
import io.edgetopk.protocol.planner.PlannerInput;
import io.edgetopk.protocol.planner.Targets;
import io.edgetopk.protocol.ranking.RankingCatalog;
import io.edgetopk.protocol.ranking.Window;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The leader's planner of one ranking, with the targets that it chose last. Not replicated. */
final class RankingPlanner {
    /**
     * What the sites' rules should be.
     *
     * @param isChanged false if the targets are those of the previous decision
     * @param isUrgent true if the sites that lack them must report again at once
     * @param unprovedKeys if there are any, a site that is exact for all of them need not
     * @param isAdditive true if the sites keep their limits, and their rules for all other keys
     */
    record Decision(
            PlanBuilder builder, boolean isChanged, boolean isUrgent, Set<Key> unprovedKeys, boolean isAdditive) {
        Decision(PlanBuilder builder, boolean isChanged, boolean isUrgent, Set<Key> unprovedKeys) {
            this(builder, isChanged, isUrgent, unprovedKeys, false);
        }
    }

    /** Beyond k, at most this many keys stay active for the ranking over the reachable sites: about 15 kB a site. */
    private static final int MAX_ACTIVE_KEYS = 1000;
    /** With more unproved keys than k and these, the inherited rules do not suit the counts. */
    private static final int MAX_INHERITED_EXTRA_KEYS = 10;

    private final RankingRegistry registry;
    private final RankingState ranking;
    private final boolean hasPeriods;
    private final Planner planner;
    private final NamingPolicy naming = new NamingPolicy();
    private PlanBuilder builder;
    private @Nullable PlannerInput latestInput;

    /** True while the planner does not resolve the ranking over the reachable sites because of lost sites' offsets. */
    private boolean ignoresOffsets;

    private long provedAtMs = Long.MIN_VALUE;

    private boolean hasTargets;
    private @Nullable Decision inheritedRound;
    private long inheritedUntilMs = Long.MAX_VALUE;

    RankingPlanner(RankingRegistry registry, RankingCatalog.Entry entry, ParallelRunner runner) {
        planner = new Planner(runner::runAll);
        this.registry = registry;
        ranking = registry.get(entry.id());
        hasPeriods = entry.definition().window() instanceof Window.Calendar;
        builder = new PlanBuilder(Targets.NONE, ranking.getLocators());
    }

    /** Returns false until the first {@link #update}. */
    boolean hasTargets() {
        return hasTargets;
    }

    /** Returns the decision with which a session starts the ranking. */
    Decision getFirstDecision(boolean isUrgent) {
        return new Decision(builder, true, isUrgent, Set.of());
    }

    /**
     * Returns a new leader's round for the unproved keys alone, if the rules that the sites have inherited serve for all others.
     * Full targets take time to compute and a plan of kilobytes, so they follow the first proof, or its deadline.
     */
    Optional<Decision> findInheritedRound(long nowMs) {
        if (hasTargets || nowMs >= inheritedUntilMs) {
            return Optional.empty();
        }
        RankingScope scope = ranking.getReachableScope();
        Set<Key> keys = scope.result().unprovedKeys();
        if (inheritedRound == null || !inheritedRound.unprovedKeys().equals(keys)) {
            inheritedRound = createInheritedRound(scope);
        }
        if (inheritedRound != null) {
            inheritedUntilMs = Math.min(inheritedUntilMs, nowMs + Publication.MAX_FRESH_AGE_MS);
        }
        return Optional.ofNullable(inheritedRound);
    }

    private @Nullable Decision createInheritedRound(RankingScope scope) {
        Set<Key> keys = scope.result().unprovedKeys();
        if (keys.isEmpty() || keys.size() > scope.result().k() + MAX_INHERITED_EXTRA_KEYS) {
            return null;
        }
        // A key can take an entry by its locator, and another by its name.
        int addedUnits = 2 * keys.stream().mapToInt(Limits::getCapacityUnits).sum();
        boolean haveRules = scope.sites().stream()
                .map(RankedSite::getCertificate)
                .allMatch(certificate -> certificate.limits().borderShare() > 0
                        && certificate.limits().capacity() <= scope.siteCapacity()
                        && !certificate.isAtCapacity(certificate.limits().capacity() - addedUnits));
        if (!haveRules) {
            return null;
        }
        Map<Key, Targets.Target> watchList = new LinkedHashMap<>();
        keys.forEach(key -> watchList.put(key, new Targets.Target(SlackLevel.EXACT, null, 0)));
        Limits limits = scope.sites().get(0).getCertificate().limits();
        Set<Key> locators = keys.stream().filter(Key::isLocator).collect(Collectors.toSet());
        PlanBuilder roundBuilder =
                new PlanBuilder(new Targets(limits, watchList, Map.of(), locators), ranking.getLocators());
        return new Decision(roundBuilder, /* isChanged= */ false, /* isUrgent= */ true, keys, /* isAdditive= */ true);
    }

    /**
     * Returns true if the ranking over the reachable sites waits for a round's replies, not for new keys, and its last
     * proof is recent. One that is new or late already gains nothing from excluding a slow site sooner.
     */
    boolean isWaitingForCounts(long nowMs) {
        VerificationResult result = ranking.getReachableScope().result();
        return !result.isProved()
                && result.borderProved()
                && !ignoresOffsets
                && nowMs - Publication.MAX_FRESH_AGE_MS < provedAtMs;
    }

    /** Call after every commit. The ranking can be proved in each tick while a round waits for one site's reply. */
    void handleCommitted() {
        if (ranking.getReachableScope().result().isProved()) {
            planner.recordProof();
        }
    }

    /** Returns true if the reports just committed are late ones of a planned tick, and have left the order proved. */
    boolean canIgnoreReports(long nowMs) {
        return planner.hasMonitoredTick(nowMs) && isProved();
    }

    /** Returns true if this leader has not planned yet, and the rules of its predecessor prove the order. */
    boolean canKeepInheritedRules() {
        return !hasTargets && isProved() && ranking.getReachableScope().result().getKthEstimate() > 0;
    }

    /** Returns true if no further reply to a round is of use. A lost site's block is no reason to hold the cuts. */
    boolean isRoundComplete() {
        return isProved()
                || (getTargets().limits().holdCut()
                        && !ranking.needsVerification()
                        && ranking.getReachableScope().result().isProved());
    }

    private boolean isProved() {
        return !ranking.needsVerification()
                && ranking.getAllScope().result().isProved()
                && ranking.getReachableScope().result().isProved();
    }

    Targets getTargets() {
        return builder.getTargets();
    }

    /** See {@link PlannerInput#sharedLevels}. */
    Decision update(CoordinatorSettings settings, Map<Key, Integer> sharedLevels, int tickMs, long nowMs) {
        PlannerInput input = createPlannerInput(settings, sharedLevels, tickMs, nowMs);
        provedAtMs = input.reachableResult().isProved() ? nowMs : provedAtMs;
        latestInput = input;
        naming.prepareUpdate(input, planner, ranking.getLocators());
        Planner.Decision decision = planner.update(input);
        hasTargets = true;
        return createDecision(decision.targets(), decision.urgent(), decision.unprovedKeys());
    }

    /** Returns {@code previous}, the result of {@link #update}, with the changes that can use another ranking's message. */
    Decision refresh(Decision previous) {
        return previous.isChanged() || previous.isUrgent()
                ? previous
                : createDecision(planner.refreshTargets(), false, previous.unprovedKeys());
    }

    private Decision createDecision(Targets planned, boolean isUrgent, Set<Key> unprovedKeys) {
        Targets targets =
                naming.completeTargets(Objects.requireNonNull(latestInput), planner, planned, ranking.getLocators());
        boolean isChanged = !targets.equals(builder.getTargets());
        builder = isChanged ? new PlanBuilder(targets, ranking.getLocators()) : builder;
        return new Decision(builder, isChanged, isUrgent, unprovedKeys);
    }

    /**
     * Where the coordinator has dropped the sites' single offsets, the totals of dormant keys include those of lost
     * sites, and are too high over the reachable sites until the keys are reactivated. If that would take
     * too many, the planner gets a result without them, so that it neither reactivates them all
     * nor holds the cuts, which would stop the ranking over all sites too. That result is never published.
     */
    private VerificationResult getReachableResult(CoordinatorSettings settings) {
        RankingScope scope = ranking.getReachableScope();
        VerificationResult result = scope.result();
        ignoresOffsets = ranking.getAllScope().sites().stream()
                        .anyMatch(site -> !site.isReporting()
                                && site.getCertificate().limits().dormancyThreshold() > 0)
                && builder.getTargets().watchList().size()
                        >= Math.min(settings.k() + MAX_ACTIVE_KEYS, scope.siteCapacity() / 2)
                && result.unprovedKeys().stream().anyMatch(ranking.getDormantKeys()::lacksSiteOffsets);
        if (!ignoresOffsets) {
            return result;
        }
        return ranking.getVerifier().estimateWithoutOffsets(settings.k(), settings.exactCounts());
    }

    /** The ranking's own verifier belongs to the replicated state, so other sets of sites get another. A period has no dormant keys. */
    private Verifier createVerifier(List<RankedSite> sites) {
        Verifier verifier = new Verifier(new DormantKeys(), ranking.getLocators());
        sites.forEach(site ->
                verifier.putCertificate(site.getId(), site.getCertificate().copy()));
        Map<Boolean, List<String>> ids = sites.stream()
                .collect(Collectors.partitioningBy(
                        RankedSite::isReporting, Collectors.mapping(RankedSite::getId, Collectors.toList())));
        verifier.selectSites(Objects.requireNonNull(ids.get(true)), Objects.requireNonNull(ids.get(false)));
        return verifier;
    }

    /**
     * Returns {@code sites} without the few whose first report of a new period is still on its way. One certificate of the old period
     * would outweigh all others. A site that stays behind, as with a wrong clock, is stale and is not left out.
     * Stale sites alone start no period, since the others would be left out until the true time has reached theirs.
     */
    private List<RankedSite> removeLateSites(List<RankedSite> sites, long nowMs) {
        if (!hasPeriods) {
            return sites;
        }
        long startMs =
                sites.stream().mapToLong(RankingPlanner::getWindowStartMs).max().orElse(0);
        Predicate<RankedSite> isStale = site -> site.getSealedAtMs() < nowMs - 2 * Publication.MAX_FRESH_AGE_MS;
        List<RankedSite> current = sites.stream()
                .filter(site -> getWindowStartMs(site) == startMs || isStale.test(site))
                .toList();
        return 2 * current.size() > sites.size() && !current.stream().allMatch(isStale) ? current : sites;
    }

    private static long getWindowStartMs(RankedSite site) {
        return site.getCertificate().coverage().windowStartMs();
    }

    /**
     * Once dormancy has stopped, the watched keys beyond the first {@code k} count as dormant too. The capacity that their reactivation frees would
     * otherwise start it again, and their release would stop it, in every round.
     */
    private boolean hasDormantCapacity(int k) {
        boolean hasStopped = getTargets().limits().dormancyThreshold() == 0
                && ranking.getDormantKeys().getKeyCount() > 0;
        return registry.hasDormantCapacity(
                hasStopped
                        ? getTargets().watchList().keySet().stream()
                                .skip(k)
                                .mapToLong(Limits::getCapacityUnits)
                                .sum()
                        : 0);
    }

    private PlannerInput createPlannerInput(
            CoordinatorSettings settings, Map<Key, Integer> sharedLevels, int tickMs, long nowMs) {
        RankingScope all = ranking.getAllScope();
        List<RankedSite> sites = removeLateSites(all.sites(), nowMs);
        VerificationResult result = all.result();
        VerificationResult reachableResult = getReachableResult(settings);
        if (sites.size() < all.sites().size()) {
            Verifier verifier = createVerifier(sites);
            result = verifier.verify(settings.k(), settings.exactCounts());
            reachableResult = verifier.verifyReachable(settings.k(), settings.exactCounts());
        }
        return new PlannerInput(
                sites.stream()
                        .map(site -> new PlannerInput.Site(
                                ranking.getVerifier().getCertificate(site.getId()), site.isReporting()))
                        .toList(),
                ranking.getVerifier().getKeyTable(),
                result,
                reachableResult,
                settings.exactCounts(),
                all.siteCapacity(),
                ranking.getDormantKeys().getKeyCount(),
                hasDormantCapacity(settings.k()),
                sharedLevels,
                registry.getCatalog().entries().size(),
                tickMs,
                nowMs);
    }
}
