package io.edgetopk.protocol.coordinator;

import io.edgetopk.protocol.Output;
import io.edgetopk.protocol.certificate.Certificate;
import io.edgetopk.protocol.certificate.CertificateCodec;
import io.edgetopk.protocol.certificate.Plan;
import io.edgetopk.protocol.certificate.PlanCodec;
import io.edgetopk.protocol.codec.MalformedDataException;
import io.edgetopk.protocol.coordinator.Command.Certify;
import io.edgetopk.protocol.datagram.Delivery;
import io.edgetopk.protocol.message.Message.PlanUpdate;
import io.edgetopk.protocol.message.Message.RateLimit;
import io.edgetopk.protocol.message.Message.Report;
import io.edgetopk.protocol.message.Message.Resume;
import io.edgetopk.protocol.message.Message.Resumed;
import io.edgetopk.protocol.message.Message.StreamId;
import io.edgetopk.protocol.message.TickTimeCoder;
import io.edgetopk.protocol.planner.PlanBuilder;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;

/** The leader's end of a session with one site: the plans in flight and the site's clock. Not replicated. */
final class Session {
    /** A site that has this many plans outstanding gets no more until it reports. */
    private static final int MAX_UNADOPTED_PLANS = 4;

    private static final int MAX_PLAN_KEY_BYTES = 1 << 19;

    /** A site learns of a new rate limit if it differs by this factor, because each one costs a message. */
    private static final double RATE_LIMIT_TOLERANCE = 1.4;

    private final SiteLink link;
    private final SiteRecord site;
    private final long term;
    private final long number;
    private final int generation;
    private final TickTimeCoder timeCoder;
    private final RoundTripEstimator roundTrip = new RoundTripEstimator();

    /** The plans that the committed certificate does not include yet. */
    private final List<Plan> plans = new ArrayList<>();

    /** The last of those, as they were sent: the ones that the site has not adopted either. */
    private final List<byte[]> unadoptedPlans = new ArrayList<>();

    /** The committed certificate of this session's stream. */
    private Certificate committed;

    private long sequence;
    private long sealedAtMs = SiteRecord.UNKNOWN_TIME;
    private long reportedAtMs = SiteRecord.UNKNOWN_TIME;
    private long heardAtMs;
    private int tickMs;
    private int rateLimit;
    private boolean planIncomplete;
    private boolean confirmed;

    /** Opens the session with a {@link Resume}. Its {@code number} is that of the batch that opened it. */
    Session(
            SiteLink link,
            ReplicatedState state,
            SiteRecord site,
            long number,
            TickSchedule schedule,
            long nowMs,
            Output output) {
        this.link = link;
        this.site = site;
        this.number = number;
        term = state.term;
        StreamId streamId = link.hello().streamId();
        boolean continuesStream = streamId.equals(site.streamId);
        committed = continuesStream ? site.certificate : Certificate.EMPTY;
        sequence = continuesStream ? site.sequence : 0;
        generation = site.generation;
        timeCoder = new TickTimeCoder(nowMs);
        tickMs = schedule.getTickMs();
        rateLimit = link.hello().linkBytesPerSecond();
        heardAtMs = nowMs;
        link.send(
                new Resume(
                        state.term,
                        number,
                        state.clusterId,
                        generation,
                        site.streamId.incarnationId(),
                        site.certificate.watermark(),
                        streamId,
                        sequence,
                        CertificateCodec.computeDigest(committed),
                        schedule.createMessage(/* maxRewindMs= */ 0, nowMs)),
                output);
    }

    SiteLink getLink() {
        return link;
    }

    int getGeneration() {
        return generation;
    }

    long getReportedAtMs() {
        return reportedAtMs;
    }

    long getHeardAtMs() {
        return heardAtMs;
    }

    int getCertificateWeight() {
        return committed.getCapacityUnits();
    }

    OptionalLong getRoundTripMs() {
        return roundTrip.getEstimateMs();
    }

    boolean isConfirmed() {
        return confirmed;
    }

    /** Returns true if {@code resumed} answers this session's {@link Resume}. */
    boolean confirm(Resumed resumed) {
        boolean matches = resumed.term() == term && resumed.sessionNumber() == number;
        confirmed |= matches;
        return matches;
    }

    boolean owesReply() {
        return plans.subList(plans.size() - unadoptedPlans.size(), plans.size()).stream()
                .anyMatch(Plan::urgent);
    }

    /**
     * Returns the log record for a report.
     *
     * @throws MalformedDataException if the report does not fit the session
     */
    Certify handleReport(Report report, long nowMs) {
        MalformedDataException.checkRange("adoptedPlanCount", report.adoptedPlanCount(), 0, unadoptedPlans.size());
        if (sealedAtMs == SiteRecord.UNKNOWN_TIME && report.kind() != Report.Kind.NEW_CUT) {
            throw new MalformedDataException("the first report of a session must seal a cut");
        }
        heardAtMs = nowMs;
        if (report.kind() != Report.Kind.REPLY) {
            reportedAtMs = timeCoder.decode(report.timeCode());
            roundTrip.addSample(nowMs - reportedAtMs);
        }
        if (report.kind() == Report.Kind.NEW_CUT) {
            sealedAtMs = reportedAtMs;
        }
        List<byte[]> adopted = List.copyOf(unadoptedPlans.subList(0, report.adoptedPlanCount()));
        unadoptedPlans.subList(0, adopted.size()).clear();
        return new Certify(
                site.id, generation, link.hello().streamId(), ++sequence, sealedAtMs, adopted, report.diff());
    }

    /** Drops the plans that the replicated certificate now includes. */
    void handleCommitted() {
        if (site.streamId.equals(link.hello().streamId())) {
            int committedCount = (int) (site.certificate.planEpoch() - committed.planEpoch());
            plans.subList(0, committedCount).clear();

            committed = site.certificate;
        }
    }

    void sendScheduleIfNeeded(TickSchedule schedule, long nowMs, Output output) {
        if (tickMs != schedule.getTickMs() || roundTrip.needsSchedule()) {
            tickMs = schedule.getTickMs();
            link.send(schedule.createMessage(roundTrip.getMaxRewindMs(), nowMs), Delivery.ROUTINE, output);
            roundTrip.handleScheduleSent();
        }
    }

    void sendRateLimitIfNeeded(int bytesPerSecond, Output output) {
        int limit = Math.min(bytesPerSecond, link.hello().linkBytesPerSecond());
        if (Math.max(limit, rateLimit) > RATE_LIMIT_TOLERANCE * Math.min(limit, rateLimit)) {
            rateLimit = limit;
            link.send(new RateLimit(limit), Delivery.ROUTINE, output);
        }
    }

    /** Sends the plan that asks for the session's first report. */
    void sendFirstPlan(PlanBuilder planBuilder, Output output) {
        sendPlan(createPlan(planBuilder, true), output);
    }

    /**
     * Sends what the site lacks of the builder's targets, and returns true if that is anything.
     *
     * @param compare false if the targets are those of the last call, so that the comparison can usually be skipped
     */
    boolean sendTargets(PlanBuilder planBuilder, boolean compare, boolean urgent, Output output) {
        if (!compare && !planIncomplete) {
            return false;
        }
        if (unadoptedPlans.size() >= MAX_UNADOPTED_PLANS || (planIncomplete && !unadoptedPlans.isEmpty())) {
            planIncomplete = true;
            return false;
        }
        Plan plan = createPlan(planBuilder, urgent);
        boolean lastPlanWaitsForTick =
                !unadoptedPlans.isEmpty() && !plans.get(plans.size() - 1).urgent();
        if (plan.isEmpty() && !(urgent && lastPlanWaitsForTick)) {
            return false;
        }
        sendPlan(plan, output);
        return true;
    }

    private Plan createPlan(PlanBuilder planBuilder, boolean urgent) {
        int keyByteBudget = Math.min(link.hello().linkBytesPerSecond(), MAX_PLAN_KEY_BYTES);
        PlanBuilder.Delta delta = planBuilder.computeDelta(committed.adopt(plans), urgent, keyByteBudget);
        planIncomplete = !delta.complete();
        return delta.plan();
    }

    private void sendPlan(Plan plan, Output output) {
        plans.add(plan);
        byte[] encoded = PlanCodec.encode(plan);
        unadoptedPlans.add(encoded);
        link.send(new PlanUpdate(encoded), plan.urgent() ? Delivery.URGENT : Delivery.ROUTINE, output);
    }
}
