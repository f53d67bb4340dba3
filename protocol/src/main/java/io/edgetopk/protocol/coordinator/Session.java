package io.edgetopk.protocol.coordinator;

import static io.edgetopk.protocol.codec.MalformedDataException.checkRange;

import io.edgetopk.protocol.Output;
import io.edgetopk.protocol.VersionEra;
import io.edgetopk.protocol.certificate.Certificate;
import io.edgetopk.protocol.certificate.CertificateCodec;
import io.edgetopk.protocol.codec.MalformedDataException;
import io.edgetopk.protocol.coordinator.Command.Certify;
import io.edgetopk.protocol.datagram.Delivery;
import io.edgetopk.protocol.message.Message.PlanUpdate;
import io.edgetopk.protocol.message.Message.RankingPlan;
import io.edgetopk.protocol.message.Message.RankingReport;
import io.edgetopk.protocol.message.Message.RateLimit;
import io.edgetopk.protocol.message.Message.Report;
import io.edgetopk.protocol.message.Message.Resume;
import io.edgetopk.protocol.message.Message.Resumed;
import io.edgetopk.protocol.message.Message.Schedule;
import io.edgetopk.protocol.message.Message.StreamId;
import io.edgetopk.protocol.message.Message.StreamStart;
import io.edgetopk.protocol.message.TickTimeCoder;
import io.edgetopk.protocol.ranking.RankingCatalog;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;

/** The leader's end of a session with one site: its clock, its rate limit, and a stream for each ranking. Not replicated. */
final class Session {
    /** With this many bytes of new keys, the plans of all rankings fit in one frame. */
    private static final int MAX_PLAN_KEY_BYTES = 1 << 19;

    /** One ranking in this session. */
    private static final class RankingChannel {
        final int index;
        final int rankingId;
        final StreamId streamId;
        final PlanStream plans;
        long sequence;
        OptionalLong sealedAtMs = OptionalLong.empty();

        RankingChannel(int index, int rankingId, StreamId streamId, PlanStream plans, long sequence) {
            this.index = index;
            this.rankingId = rankingId;
            this.streamId = streamId;
            this.plans = plans;
            this.sequence = sequence;
        }
    }

    private final SiteLink link;
    private final long term;
    private final long number;
    private final int generation;
    private final TickTimeCoder timeCoder;
    private final RoundTripEstimator roundTrip = new RoundTripEstimator();
    private final List<RankingChannel> channels = new ArrayList<>();
    private final Map<Integer, RankingChannel> channelsByRankingId = new HashMap<>();
    private final List<RankingPlan> unsentPlans = new ArrayList<>();

    private boolean isConfirmed;
    private boolean hasUrgentPlan;
    private long reportedAtMs = RankedSite.UNKNOWN_TIME;
    private long heardAtMs;
    private Schedule sentSchedule;
    private int rateLimit;

    /** Opens the session with a {@link Resume}. Its {@code number} is that of the batch that opened it. */
    Session(SiteLink link, ReplicatedState state, long number, Schedule schedule, Output output) {
        SiteRecord site = Objects.requireNonNull(state.sites.find(link.siteId()));
        this.link = link;
        this.number = number;
        term = state.term;
        generation = site.generation;
        timeCoder = new TickTimeCoder(schedule.leaderTimeMs());
        heardAtMs = schedule.leaderTimeMs();
        sentSchedule = schedule;
        rateLimit = link.hello().linkBytesPerSecond();
        RankingCatalog catalog = state.rankings
                .catalog
                .restrictTo(link.getWireVersion())
                .selectForSite(link.hello().labels());
        List<StreamStart> starts = new ArrayList<>();
        for (RankingCatalog.Entry entry : catalog.entries()) {
            starts.add(addChannel(
                    entry.id(),
                    state.rankings.get(entry.id()).getSite(site.id),
                    catalog.entries().size()));
        }
        link.send(
                new Resume(
                        term,
                        number,
                        state.clusterId,
                        generation,
                        site.certifiedIncarnationId,
                        site.certifiedWatermark,
                        Math.min(state.versionEra + 1, VersionEra.MAX),
                        state.rankings.catalog,
                        starts,
                        schedule),
                output);
    }

    SiteLink getLink() {
        return link;
    }

    String getSiteId() {
        return link.siteId();
    }

    int getGeneration() {
        return generation;
    }

    /** Returns the time of the site's latest tick. */
    long getReportedAtMs() {
        return reportedAtMs;
    }

    long getHeardAtMs() {
        return heardAtMs;
    }

    OptionalLong getRoundTripMs() {
        return roundTrip.getEstimateMs();
    }

    boolean isConfirmed() {
        return isConfirmed;
    }

    boolean hasRanking(int rankingId) {
        return channelsByRankingId.containsKey(rankingId);
    }

    /** Returns true if {@code resumed} answers this session's {@link Resume}. */
    boolean confirm(Resumed resumed) {
        boolean matches = resumed.term() == term && resumed.sessionNumber() == number;
        isConfirmed |= matches;
        return matches;
    }

    boolean owesReply(int rankingId) {
        return getChannel(rankingId).plans.owesReply();
    }

    /** Takes the header of a report, which the seal times of its rankings refer to. */
    void handleReport(Report report, long nowMs) {
        heardAtMs = nowMs;
        if (report.isTick()) {
            reportedAtMs = timeCoder.decode(report.timeCode());
            roundTrip.addSample(nowMs - reportedAtMs);
        } else if (reportedAtMs == RankedSite.UNKNOWN_TIME) {
            throw new MalformedDataException("the first report of a session must be a tick");
        }
    }

    /**
     * Returns the log record for one ranking's part of the last report.
     *
     * @throws MalformedDataException if it does not fit the session
     */
    Certify createCertify(RankingReport report) {
        RankingChannel channel =
                channels.get((int) checkRange("rankingIndex", report.rankingIndex(), 0, channels.size() - 1));
        if (report.sealAgeMs() != RankingReport.SAME_CUT) {
            channel.sealedAtMs = OptionalLong.of(
                    report.sealAgeMs() < 0 ? RankedSite.UNKNOWN_TIME : reportedAtMs - report.sealAgeMs());
        }
        long sealedAtMs = channel.sealedAtMs.orElseThrow(
                () -> new MalformedDataException("the first report of a ranking must seal a cut"));
        List<byte[]> adoptedPlans = channel.plans.takeAdoptedPlans(report.adoptedPlanCount());
        return new Certify(
                getSiteId(),
                generation,
                channel.rankingId,
                channel.plans.getFormatVersion(),
                channel.streamId,
                ++channel.sequence,
                sealedAtMs,
                adoptedPlans,
                report.diff());
    }

    void handleCommitted(RankingState ranking) {
        if (hasRanking(ranking.id)) {
            getChannel(ranking.id).plans.handleCommitted(ranking.getSite(getSiteId()));
        }
    }

    void sendScheduleIfNeeded(TickSchedule schedule, long nowMs, Output output) {
        if (schedule.hasChangedSince(sentSchedule) || roundTrip.needsSchedule()) {
            sentSchedule = schedule.createMessage(roundTrip.getMaxRewindMs(), nowMs);
            link.send(sentSchedule, Delivery.ROUTINE, output);
            roundTrip.handleScheduleSent();
        }
    }

    void sendRateLimitIfNeeded(int bytesPerSecond, Output output) {
        int limit = Math.min(bytesPerSecond, link.hello().linkBytesPerSecond());
        if (limit != rateLimit) {
            rateLimit = limit;
            link.send(new RateLimit(limit), Delivery.ROUTINE, output);
        }
    }

    /** Adds the plan that asks for the ranking's first report to the next frame. */
    void addFirstPlan(int rankingId, RankingPlanner.Decision decision) {
        addPlan(rankingId, getChannel(rankingId).plans.createFirstPlan(decision), true);
    }

    /** Returns what the site lacks of the decision's targets, for {@link #addPlan}. Changes only that ranking's stream. */
    Optional<byte[]> createPlan(int rankingId, RankingPlanner.Decision decision) {
        return getChannel(rankingId).plans.createPlan(decision);
    }

    void addPlan(int rankingId, byte[] plan, boolean isUrgent) {
        unsentPlans.add(new RankingPlan(getChannel(rankingId).index, plan));
        hasUrgentPlan |= isUrgent;
    }

    void sendPlans(Output output) {
        if (!unsentPlans.isEmpty()) {
            link.send(new PlanUpdate(unsentPlans), hasUrgentPlan ? Delivery.URGENT : Delivery.ROUTINE, output);
            unsentPlans.clear();
            hasUrgentPlan = false;
        }
    }

    private StreamStart addChannel(int rankingId, RankedSite site, int rankingCount) {
        StreamId streamId = link.hello().getStreamId(rankingId);
        boolean continuesStream = site.isContinuedBy(streamId, link.getWireVersion());
        Certificate base = continuesStream
                ? site.certificate.upgradeTo(link.getWireVersion())
                : Certificate.createEmpty(link.getWireVersion());
        int keyByteBudget = Math.min(link.hello().linkBytesPerSecond(), MAX_PLAN_KEY_BYTES / rankingCount);
        PlanStream plans = new PlanStream(streamId, base, link.getWireVersion(), keyByteBudget);
        RankingChannel channel =
                new RankingChannel(channels.size(), rankingId, streamId, plans, continuesStream ? site.sequence : 0);
        channels.add(channel);
        channelsByRankingId.put(rankingId, channel);
        return new StreamStart(
                streamId,
                channel.sequence,
                CertificateCodec.computeDigest(base),
                site.certificate.coverage().windowStartMs());
    }

    private RankingChannel getChannel(int rankingId) {
        return Objects.requireNonNull(channelsByRankingId.get(rankingId));
    }
}
