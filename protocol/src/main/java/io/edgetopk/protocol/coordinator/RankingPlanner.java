package io.edgetopk.protocol.coordinator;

import io.edgetopk.protocol.certificate.VerificationResult;
import io.edgetopk.protocol.planner.PlanBuilder;
import io.edgetopk.protocol.planner.Planner;
import io.edgetopk.protocol.planner.PlannerInput;

/** The leader's planner of one ranking, with the targets that it chose last. Not replicated. */
final class RankingPlanner {
    /**
     * What the sites' rules should be.
     *
     * @param isChanged false if the targets are those of the previous decision
     * @param isUrgent true if the sites that lack them must report again at once
     */
    record Decision(PlanBuilder builder, boolean isChanged, boolean isUrgent) {}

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
        return new Decision(builder, true, true);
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
        return new Decision(builder, isChanged, decision.urgent());
    }

    private PlannerInput createPlannerInput(CoordinatorSettings settings, long nowMs) {
        Scope all = ranking.getAllScope();
        return new PlannerInput(
                all.sites().stream()
                        .map(site -> new PlannerInput.Site(site.certificate, site.isReachable()))
                        .toList(),
                all.result(),
                ranking.getReachableScope().result(),
                settings.exactCounts(),
                all.siteCapacity(),
                nowMs);
    }
}
