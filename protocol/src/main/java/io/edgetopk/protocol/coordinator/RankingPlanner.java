package io.edgetopk.protocol.coordinator;

import io.edgetopk.protocol.Key;
import io.edgetopk.protocol.certificate.VerificationResult;
import io.edgetopk.protocol.planner.PlanBuilder;
import io.edgetopk.protocol.planner.Planner;
import io.edgetopk.protocol.planner.PlannerInput;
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

    /** The dormant keys may take the limit on entries divided by this, in addition to the entries. */
    private static final int DORMANT_LIMIT_DIVISOR = 2;

    private final RankingState ranking;
    private final Planner planner = new Planner();
    private PlanBuilder builder;

    RankingPlanner(RankingState ranking, CoordinatorSettings settings, long nowMs) {
        this.ranking = ranking;
        builder = new PlanBuilder(
                planner.update(createPlannerInput(settings, nowMs)).targets());
    }

    /** Returns the decision for a new session, whose first plan asks for a report. */
    Decision getFirstDecision() {
        return new Decision(builder, true, true, Set.of());
    }

    /** Returns true if the ranking over the reachable sites waits for a round's replies, not for new keys. */
    boolean isWaitingForCounts() {
        VerificationResult result = ranking.getReachableScope().result();
        return !result.isProved() && result.borderProved();
    }

    Decision update(CoordinatorSettings settings, long nowMs) {
        Planner.Decision decision = planner.update(createPlannerInput(settings, nowMs));
        boolean isChanged = !decision.targets().equals(builder.getTargets());
        builder = new PlanBuilder(decision.targets());
        return new Decision(builder, isChanged, decision.urgent(), decision.unprovedKeys());
    }

    private PlannerInput createPlannerInput(CoordinatorSettings settings, long nowMs) {
        RankingScope all = ranking.getAllScope();
        return new PlannerInput(
                all.sites().stream()
                        .map(site -> new PlannerInput.Site(site.certificate, site.isReachable()))
                        .toList(),
                all.result(),
                ranking.getReachableScope().result(),
                settings.exactCounts(),
                all.siteCapacity(),
                ranking.dormantKeys.getCapacityUnits() < settings.maxTrackedEntries() / DORMANT_LIMIT_DIVISOR,
                nowMs);
    }
}
