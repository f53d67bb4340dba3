package io.edgetopk.protocol.coordinator.leader;

import io.edgetopk.protocol.Key;
import io.edgetopk.protocol.certificate.Limits;
import io.edgetopk.protocol.certificate.VerificationResult;
import io.edgetopk.protocol.coordinator.CoordinatorSettings;
import io.edgetopk.protocol.coordinator.state.Publication;
import io.edgetopk.protocol.coordinator.state.RankingRegistry;
import io.edgetopk.protocol.coordinator.state.RankingScope;
import io.edgetopk.protocol.coordinator.state.RankingState;
import io.edgetopk.protocol.planner.PlanBuilder;
import io.edgetopk.protocol.planner.Planner;
import io.edgetopk.protocol.planner.PlannerInput;
import io.edgetopk.protocol.planner.Targets;
import java.util.Set;

/** The leader's planner of one ranking, with the targets that it chose last. Not replicated. */
final class RankingPlanner {
    /**
     * What the sites' rules should be.
     *
     * @param isChanged false if the targets are those of the previous decision
     * @param isUrgent true if the sites that lack them must report again at once
     * @param unprovedKeys if there are any, a site that is exact for all of them need not
     */
    record Decision(PlanBuilder builder, boolean isChanged, boolean isUrgent, Set<Key> unprovedKeys) {}

    /** Beyond k, at most this many keys stay active for the ranking over the reachable sites: about 15 kB a site. */
    private static final int MAX_ACTIVE_KEYS = 1000;

    private final RankingRegistry registry;
    private final RankingState ranking;
    private final Planner planner = new Planner();
    private PlanBuilder builder = new PlanBuilder(Targets.NONE);

    /** True while the planner does not resolve the ranking over the reachable sites because of lost sites' offsets. */
    private boolean ignoresOffsets;

    private long provedAtMs = Long.MIN_VALUE;

    private boolean hasTargets;

    RankingPlanner(RankingRegistry registry, int rankingId) {
        this.registry = registry;
        ranking = registry.get(rankingId);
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
    void handleCommitted(long nowMs) {
        if (ranking.getReachableScope().result().isProved()) {
            planner.recordProof(nowMs);
        }
    }

    Targets getTargets() {
        return builder.getTargets();
    }

    /** {@code sharedKeys} are exact in another ranking of the same events. */
    Decision update(CoordinatorSettings settings, Set<Key> sharedKeys, int tickMs, long nowMs) {
        PlannerInput input = createPlannerInput(settings, sharedKeys, tickMs, nowMs);
        provedAtMs = input.reachableResult().isProved() ? nowMs : provedAtMs;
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

    private Decision createDecision(Targets targets, boolean isUrgent, Set<Key> unprovedKeys) {
        boolean isChanged = !targets.equals(builder.getTargets());
        builder = isChanged ? new PlanBuilder(targets) : builder;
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
                        .anyMatch(site -> !site.isReachable()
                                && site.getCertificate().limits().dormancyThreshold() > 0)
                && builder.getTargets().watchList().size()
                        >= Math.min(settings.k() + MAX_ACTIVE_KEYS, scope.siteCapacity() / 2)
                && result.unprovedKeys().stream().anyMatch(ranking.getDormantKeys()::lacksSiteOffsets);
        if (!ignoresOffsets) {
            return result;
        }
        return ranking.getVerifier().estimateWithoutOffsets(settings.k(), settings.exactCounts());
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

    private PlannerInput createPlannerInput(CoordinatorSettings settings, Set<Key> sharedKeys, int tickMs, long nowMs) {
        RankingScope all = ranking.getAllScope();
        return new PlannerInput(
                all.sites().stream()
                        .map(site -> new PlannerInput.Site(
                                ranking.getVerifier().getCertificate(site.getId()), site.isReachable()))
                        .toList(),
                ranking.getVerifier().getKeyTable(),
                all.result(),
                getReachableResult(settings),
                settings.exactCounts(),
                all.siteCapacity(),
                ranking.getDormantKeys().getKeyCount(),
                hasDormantCapacity(settings.k()),
                sharedKeys,
                tickMs,
                nowMs);
    }
}
