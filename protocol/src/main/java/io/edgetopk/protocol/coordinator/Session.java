package io.edgetopk.protocol.coordinator;

import io.edgetopk.protocol.Output;
import io.edgetopk.protocol.certificate.Certificate;
import io.edgetopk.protocol.certificate.CertificateCodec;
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
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;

/** The leader's end of a session with one site: the plans in flight and the site's clock. Not replicated. */
final class Session {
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

    private final RankedSite ranked;
    private final PlanStream plans;

    private long sequence;
    private long sealedAtMs = RankedSite.UNKNOWN_TIME;
    private long reportedAtMs = RankedSite.UNKNOWN_TIME;
    private long heardAtMs;
    private int tickMs;
    private int rateLimit;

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
        ranked = state.ranking.getSite(site.id);
        boolean continuesStream = streamId.equals(ranked.streamId);
        Certificate committed = continuesStream ? ranked.certificate : Certificate.EMPTY;
        sequence = continuesStream ? ranked.sequence : 0;
        plans = new PlanStream(streamId, committed, 1, Math.min(link.hello().linkBytesPerSecond(), MAX_PLAN_KEY_BYTES));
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
                        site.certifiedIncarnationId,
                        site.certifiedWatermark,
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
        return ranked.certificate.getCapacityUnits();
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
        return plans.owesReply();
    }

    /**
     * Returns the log record for a report.
     *
     * @throws MalformedDataException if the report does not fit the session
     */
    Certify handleReport(Report report, long nowMs) {
        List<byte[]> adopted = plans.takeAdoptedPlans(report.adoptedPlanCount());
        if (sealedAtMs == RankedSite.UNKNOWN_TIME && report.kind() != Report.Kind.NEW_CUT) {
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

        return new Certify(
                site.id,
                generation,
                0,
                plans.getFormatVersion(),
                link.hello().streamId(),
                ++sequence,
                sealedAtMs,
                adopted,
                report.diff());
    }

    /** Drops the plans that the replicated certificate now includes. */
    void handleCommitted() {
        plans.handleCommitted(ranked);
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

    void sendFirstPlan(RankingPlanner.Decision decision, Output output) {
        link.send(new PlanUpdate(plans.createFirstPlan(decision)), Delivery.URGENT, output);
    }

    /** Sends what the site lacks of the decision's targets, and returns true if that is anything. */
    boolean sendTargets(RankingPlanner.Decision decision, Output output) {
        Optional<byte[]> plan = plans.createPlan(decision);
        plan.ifPresent(bytes ->
                link.send(new PlanUpdate(bytes), decision.isUrgent() ? Delivery.URGENT : Delivery.ROUTINE, output));
        return plan.isPresent();
    }
}
