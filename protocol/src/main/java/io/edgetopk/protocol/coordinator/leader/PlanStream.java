package io.edgetopk.protocol.coordinator.leader;

import static io.edgetopk.protocol.codec.MalformedDataException.checkRange;

import io.edgetopk.protocol.certificate.Certificate;
import io.edgetopk.protocol.certificate.Plan;
import io.edgetopk.protocol.certificate.PlanCodec;
import io.edgetopk.protocol.certificate.RowPool;
import io.edgetopk.protocol.codec.Payload;
import io.edgetopk.protocol.coordinator.state.RankedSite;
import io.edgetopk.protocol.message.Message.StreamId;
import io.edgetopk.protocol.planner.PlanBuilder;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The plans of one ranking in one session, from when they are sent until a committed certificate includes them. */
final class PlanStream {
    /** A site that has this many plans outstanding gets no more until it reports. */
    private static final int MAX_UNADOPTED_PLANS = 4;

    private record Comparison(PlanBuilder builder, long planEpoch, long digest, boolean isUrgent) {}

    private final StreamId streamId;

    private final int keyByteBudget;
    private final RowPool rowPool;

    /** The plans that the committed certificate does not include yet, as they were sent. */
    private final List<Payload> plans = new ArrayList<>();

    /** The last of those: the ones that the site has not adopted either. */
    private final List<Payload> unadoptedPlans = new ArrayList<>();

    /** Asks the state, which recycles the entries of a replaced certificate. Once it has ended the stream, plans have no effect. */
    private Supplier<Certificate> committed;

    private long committedPlanEpoch;
    private long reportCount;
    private long committedReportCount;
    private boolean planIncomplete;

    /** The inputs of the last comparison that found nothing to send. A resolution repeats it after every commit. */
    private @Nullable Comparison emptyComparison;

    /**
     * Starts at the certificate that the session resumes from.
     *
     * @param keyByteBudget a plan has about this many bytes of new keys at most
     */
    PlanStream(StreamId streamId, Supplier<Certificate> base, int keyByteBudget, RowPool rowPool) {
        this.rowPool = rowPool;
        this.streamId = streamId;

        this.keyByteBudget = keyByteBudget;
        committed = base;
        committedPlanEpoch = base.get().planEpoch();
    }

    /** Returns true if the site has yet to be sent a part of the latest targets. */
    boolean isIncomplete() {
        return planIncomplete;
    }

    /** Counts a report that has arrived, and returns its number. */
    long countReport() {
        return ++reportCount;
    }

    /** Counts a report that has been committed, and returns its number. Those that a new leader recovers have none of their own. */
    long countCommittedReport() {
        committedReportCount = Math.min(reportCount, committedReportCount + 1);
        return committedReportCount;
    }

    boolean hasUnansweredUrgentPlan() {
        return !unadoptedPlans.isEmpty() && unadoptedPlans.stream().anyMatch(PlanCodec::isUrgent);
    }

    /**
     * Returns the oldest {@code planCount} plans that the site had not adopted, as they were sent.
     *
     * @throws MalformedDataException if there are fewer
     */
    List<Payload> takeAdoptedPlans(int planCount) {
        if (planCount == 0) {
            return List.of();
        }
        checkRange("adoptedPlanCount", planCount, 0, unadoptedPlans.size());
        List<Payload> adopted = List.copyOf(unadoptedPlans.subList(0, planCount));
        unadoptedPlans.subList(0, adopted.size()).clear();
        return adopted;
    }

    /** Drops the plans that the replicated certificate now includes. */
    void handleCommitted(RankedSite site) {
        if (site.getStreamId().equals(streamId)) {
            int committedCount = (int) (site.getCertificate().planEpoch() - committedPlanEpoch);
            plans.subList(0, committedCount).clear();
            committed = site::getCertificate;
            committedPlanEpoch += committedCount;
        }
    }

    /** Returns the encoded plan that starts the ranking in the session. */
    Payload createFirstPlan(RankingPlanner.Decision decision) {
        return addPlan(computePlan(decision));
    }

    /** Returns true if the site continues with rules from an earlier session, and those are within {@code maxCapacity}. */
    boolean canInheritRules(int maxCapacity) {
        return committedPlanEpoch > 0 && committed.get().limits().capacity() <= maxCapacity;
    }

    /** Returns the encoded plan that starts the ranking with its inherited rules, and those of {@code round}. A later plan has the targets. */
    Payload createReportRequest(Optional<RankingPlanner.Decision> round) {
        planIncomplete = true;
        return addPlan(
                round.map(this::computePlan).orElseGet(() -> new Plan(/* urgent= */ true, null, List.of(), List.of())));
    }

    /** Returns the encoded plan with what the site lacks of the decision's targets, if that is anything. */
    Optional<Payload> createPlan(RankingPlanner.Decision decision) {
        if (!decision.isChanged() && !decision.isUrgent() && !planIncomplete) {
            return Optional.empty();
        }
        if (unadoptedPlans.size() >= MAX_UNADOPTED_PLANS
                || (planIncomplete && !unadoptedPlans.isEmpty() && !decision.isAdditive())) {
            planIncomplete = true;
            return Optional.empty();
        }
        if (decision.isUrgent()
                && plans.isEmpty()
                && !decision.unprovedKeys().isEmpty()
                && decision.builder().isExactFor(committed.get(), decision.unprovedKeys())) {
            planIncomplete = true; // The site gets the other targets once the round has ended.
            return Optional.empty();
        }
        Comparison comparison = new Comparison(
                decision.builder(),
                committedPlanEpoch + plans.size(),
                committed.get().digest(),
                decision.isUrgent());
        if (comparison.equals(emptyComparison)) {
            return Optional.empty();
        }
        Plan plan = computePlan(decision);
        boolean lastPlanWaitsForTick = !unadoptedPlans.isEmpty() && !PlanCodec.isUrgent(plans.get(plans.size() - 1));
        emptyComparison = plan.isEmpty() && !(plan.urgent() && lastPlanWaitsForTick) ? comparison : null;
        return emptyComparison == null ? Optional.of(addPlan(plan)) : Optional.empty();
    }

    private Plan computePlan(RankingPlanner.Decision decision) {
        Certificate draft = PlanCodec.adoptInPool(committed.get(), plans, rowPool);
        PlanBuilder.Delta delta = decision.builder().computeDelta(draft, decision.isUrgent(), keyByteBudget);
        draft.releaseEntries();
        planIncomplete = !delta.complete() || decision.isAdditive();
        return decision.isAdditive() ? delta.plan().retainWatchRules() : delta.plan();
    }

    private Payload addPlan(Plan plan) {
        // The site may have evicted a key that an earlier plan watches, so only the committed rules are certain.
        Payload encoded = PlanCodec.encode(plan, plans.isEmpty() ? committed.get() : Certificate.EMPTY);
        plans.add(encoded);
        unadoptedPlans.add(encoded);
        return encoded;
    }
}
