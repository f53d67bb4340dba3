package io.edgetopk.protocol.coordinator.leader;

import io.edgetopk.protocol.Key;
import io.edgetopk.protocol.Output;
import io.edgetopk.protocol.VersionEra;
import io.edgetopk.protocol.certificate.Certificate;
import io.edgetopk.protocol.certificate.CertificateCodec;
import io.edgetopk.protocol.certificate.RowPool;
import io.edgetopk.protocol.codec.MalformedDataException;
import io.edgetopk.protocol.codec.Payload;
import io.edgetopk.protocol.coordinator.log.Command.Certify;
import io.edgetopk.protocol.coordinator.log.Command.NextCertificate;
import io.edgetopk.protocol.coordinator.state.RankedSite;
import io.edgetopk.protocol.coordinator.state.RankingRegistry;
import io.edgetopk.protocol.coordinator.state.ReplicatedState;
import io.edgetopk.protocol.coordinator.state.SiteRecord;
import io.edgetopk.protocol.datagram.Delivery;
import io.edgetopk.protocol.link.KeyNames;
import io.edgetopk.protocol.message.Message;
import io.edgetopk.protocol.message.Message.BulkReceived;
import io.edgetopk.protocol.message.Message.CatalogUpdate;
import io.edgetopk.protocol.message.Message.RankingReport;
import io.edgetopk.protocol.message.Message.RateLimit;
import io.edgetopk.protocol.message.Message.Report;
import io.edgetopk.protocol.message.Message.Resume;
import io.edgetopk.protocol.message.Message.Resumed;
import io.edgetopk.protocol.message.Message.Schedule;
import io.edgetopk.protocol.message.Message.SiteStatus;
import io.edgetopk.protocol.message.Message.StatusChange;
import io.edgetopk.protocol.message.Message.StreamId;
import io.edgetopk.protocol.message.Message.StreamStart;
import io.edgetopk.protocol.message.TickTimeCoder;
import io.edgetopk.protocol.ranking.CatalogDelta;
import io.edgetopk.protocol.ranking.EventCounts;
import io.edgetopk.protocol.ranking.RankingCatalog;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** The leader's end of a session with one site: its clock, its rate limit, and a stream for each ranking. Not replicated. */
final class Session {
    /** With this many bytes of new keys, the plans of all rankings fit in one frame. */
    private static final int MAX_PLAN_KEY_BYTES = 1 << 19;

    /** One ranking in this session. */
    private final class RankingChannel {
        final int index;
        final int rankingId;
        final StreamId streamId;
        final PlanStream plans;
        final DelayMonitor.Cuts cuts = new DelayMonitor.Cuts(Session.this);
        long sequence;
        boolean hasCut;
        long sealedAtMs;

        /** The session's {@link #reportCount} at this ranking's last report. */
        long reportNumber;

        EventCounts eventCounts = EventCounts.ZERO;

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
    private final ReportKeyDecoder keyDecoder;
    private final PlanSender planSender;
    private final RowPool rowPool;

    /** By index. It keeps a deleted ranking for as long as the replicated state can decode its reports. */
    private final Int2ObjectMap<RankingChannel> channels = new Int2ObjectOpenHashMap<>();

    private final Int2ObjectMap<RankingChannel> channelsByRankingId = new Int2ObjectOpenHashMap<>();
    private int nextIndex;
    private long reportCount;
    private boolean isConfirmed;
    private long reportedAtMs = RankedSite.UNKNOWN_TIME;
    private long tickAgeMs;
    private long heardAtMs;
    private Schedule sentSchedule;
    private RankingCatalog sentCatalog;
    private int rateLimit;
    private long toldVersion;

    /** Opens the session with a {@link Resume}. Its {@code number} is that of the batch that opened it. */
    Session(SiteLink link, ReplicatedState state, long number, Schedule schedule, KeyCache keyCache, Output output) {
        SiteRecord site = Objects.requireNonNull(state.sites.find(link.siteId()));
        this.link = link;
        this.number = number;
        term = state.getTerm();
        rowPool = state.rowPool;
        generation = site.getGeneration();
        toldVersion = link.hello().publishedVersion();
        timeCoder = new TickTimeCoder(schedule.leaderTimeMs());
        sentSchedule = schedule;
        sentCatalog = state.rankings.getCatalog();
        rateLimit = link.hello().linkBytesPerSecond();
        keyDecoder = new ReportKeyDecoder(new KeyNames(keyCache::intern));
        planSender = new PlanSender(link, number, keyDecoder::getNames);
        List<StreamStart> starts = addChannels(state.rankings);
        int resumeBytes = link.send(
                new Resume(
                        term,
                        number,
                        state.getClusterId(),
                        generation,
                        site.getCertifiedIncarnationId(),
                        site.getCertifiedWatermark(),
                        Math.min(state.getVersionEra() + 1, VersionEra.MAX),
                        state.rankings.getCatalog(),
                        starts,
                        schedule,
                        state.rollbackCheck.getMaxToldVersion(link.siteId()),
                        state.rollbackCheck.isAhead(
                                link.hello().versionEra(), link.hello().catalog())),
                output);
        // The site cannot answer before the catalog has arrived. The factor allows for headers and retransmissions.
        heardAtMs =
                schedule.leaderTimeMs() + 2 * 1000L * resumeBytes / link.hello().linkBytesPerSecond();
    }

    /** Tells the site of the catalog, and returns the ids of the rankings that start with it. */
    List<Integer> updateCatalog(RankingRegistry rankings, Output output) {
        channelsByRankingId.keySet().removeIf((int id) -> rankings.find(id) == null);
        channels.values()
                .removeIf(channel -> !hasRanking(channel.rankingId) && !rankings.deleted.contains(channel.rankingId));
        int firstIndex = nextIndex;
        long lastTickMs = reportedAtMs == RankedSite.UNKNOWN_TIME ? CatalogUpdate.NO_TICK : reportedAtMs;
        CatalogDelta delta = CatalogDelta.compute(sentCatalog, rankings.getCatalog());
        sentCatalog = rankings.getCatalog();
        link.send(new CatalogUpdate(delta, addChannels(rankings), lastTickMs), output);
        return IntStream.range(firstIndex, nextIndex)
                .mapToObj(index -> Objects.requireNonNull(channels.get(index)).rankingId)
                .toList();
    }

    PlanSender getPlanSender() {
        return planSender;
    }

    long getNumber() {
        return number;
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

    /** Returns the age of the latest tick when its frame arrived. */
    long getTickAgeMs() {
        return tickAgeMs;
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

    /** A report that takes long on the link keeps the session open. */
    void handleFragment(long nowMs) {
        heardAtMs = nowMs;
    }

    /** Takes the header of a report, which the seal times of its rankings refer to. */
    void handleReport(Report report, long nowMs) {
        heardAtMs = nowMs;
        if (report.isTick()) {
            reportedAtMs = timeCoder.decode(report.timeCode());
            tickAgeMs = nowMs - reportedAtMs;
            roundTrip.addSample(tickAgeMs);
        } else if (reportedAtMs == RankedSite.UNKNOWN_TIME) {
            throw new MalformedDataException("the first report of a session must be a tick");
        }
    }

    /**
     * Returns the certificates of the last report, whose seal times refer to {@code tickTimeMs}.
     *
     * @throws MalformedDataException if it does not fit the session
     */
    List<NextCertificate> takeCertificates(Report report, long tickTimeMs) {
        List<RankingReport> parts = report.rankings();
        if (parts.size() == 1
                && parts.get(0).rankingIndex() < nextIndex
                && !channels.containsKey(parts.get(0).rankingIndex())) {
            return List.of(); // It has waited in the bulk lane since before its ranking was deleted.
        }
        reportCount++;
        long clockGainMs = roundTrip.getClockGainMs();
        List<NextCertificate> certificates = new ArrayList<>(parts.size());
        for (RankingReport part : parts) {
            certificates.add(createNextCertificate(part, tickTimeMs - clockGainMs));
        }
        return certificates;
    }

    /**
     * Returns the status that {@code change} leads to, with the event counts that have changed.
     *
     * @throws MalformedDataException if one of them is out of range
     */
    SiteStatus applyStatusChange(StatusChange change) {
        SortedMap<Integer, EventCounts> eventCounts = new TreeMap<>();
        change.addedCounts().forEach((index, added) -> {
            RankingChannel channel = channels.get(index);
            if (channel != null) {
                channel.eventCounts = channel.eventCounts.add(added).checkRanges();
                eventCounts.put(channel.rankingId, channel.eventCounts);
            }
        });
        return new SiteStatus(
                change.clockOffsetMs(), change.laggingSenders(), eventCounts, change.retainedBytes(), null);
    }

    /** Returns true if {@code report} has a ranking that was deleted too long ago to decode it, as after a pause of the site. */
    boolean hasForgottenRanking(Report report) {
        if (channels.size() == nextIndex) {
            return false;
        }
        return report.rankings().stream()
                .anyMatch(part -> part.rankingIndex() < nextIndex && !channels.containsKey(part.rankingIndex()));
    }

    ReportKeyDecoder getKeyDecoder() {
        return keyDecoder;
    }

    /** Returns the log records of {@code report}, which has {@code certificates} and {@code keys}. */
    List<Certify> createUpdates(Report report, List<NextCertificate> certificates, List<Key> keys) {
        return certificates.isEmpty()
                ? List.of()
                : List.of(new Certify(
                        getSiteId(),
                        generation,
                        certificates,
                        new Payload(report.diffs().get(0), keys)));
    }

    void acknowledgeBulk(Report report, Output output) {
        link.send(new BulkReceived(report.rankings().get(0).rankingIndex()), Delivery.ROUTINE, output);
    }

    void sendScheduleIfNeeded(TickSchedule schedule, long nowMs, Output output) {
        if (schedule.hasChangedSince(sentSchedule) || roundTrip.needsSchedule()) {
            sentSchedule = schedule.createMessage(roundTrip.getMaxRewindMs(), nowMs);
            link.send(sentSchedule, Delivery.ROUTINE, output);
            roundTrip.handleScheduleSent();
        }
    }

    long getToldVersion() {
        return toldVersion;
    }

    void sendPublishedVersion(long version, Output output) {
        toldVersion = version;
        link.send(new Message.Published(version), Delivery.ROUTINE, output);
    }

    void sendRateLimitIfNeeded(int bytesPerSecond, Output output) {
        int limit = Math.min(bytesPerSecond, link.hello().linkBytesPerSecond());
        if (limit != rateLimit) {
            rateLimit = limit;
            link.send(new RateLimit(limit), Delivery.ROUTINE, output);
        }
    }

    DelayMonitor.Cuts getCuts(int rankingId) {
        return getChannel(rankingId).cuts;
    }

    PlanStream getPlanStream(int rankingId) {
        return getChannel(rankingId).plans;
    }

    /** Adds a plan that the ranking's {@link PlanStream} has created to the next frame. */
    void addPlan(RankingLeader ranking, Payload plan) {
        planSender.addPlan(getChannel(ranking.state.id).index, ranking.state.id, ranking.isInternal, plan);
    }

    private NextCertificate createNextCertificate(RankingReport report, long tickTimeMs) {
        RankingChannel channel = channels.get(report.rankingIndex());
        if (channel == null) {
            throw new MalformedDataException("rankingIndex=" + report.rankingIndex() + " is not in the session");
        } else if (channel.reportNumber == reportCount) {
            throw new MalformedDataException("the report has two certificates of one ranking");
        } else if (report.sealAgeMs() != RankingReport.SAME_CUT) {
            channel.hasCut = true;
            channel.sealedAtMs = report.sealAgeMs() < 0 ? RankedSite.UNKNOWN_TIME : tickTimeMs - report.sealAgeMs();
        } else if (!channel.hasCut) {
            throw new MalformedDataException("the first report of a ranking must seal a cut");
        }
        channel.reportNumber = reportCount;
        return new NextCertificate(
                channel.rankingId,
                channel.streamId,
                ++channel.sequence,
                channel.sealedAtMs,
                channel.plans.takeAdoptedPlans(report.adoptedPlanCount()));
    }

    /** Adds the rankings that the site should report and that the session lacks. */
    private List<StreamStart> addChannels(RankingRegistry rankings) {
        List<RankingCatalog.Entry> entries = rankings.getCatalog()
                .selectForSite(link.hello().labels(), link.hello().retainedCountsIds())
                .entries();
        List<StreamStart> starts = new ArrayList<>();
        for (RankingCatalog.Entry entry : entries) {
            if (!hasRanking(entry.id())) {
                starts.add(addChannel(entry.id(), rankings.get(entry.id()).getSite(getSiteId()), entries.size()));
            }
        }
        return starts;
    }

    private StreamStart addChannel(int rankingId, RankedSite site, int rankingCount) {
        StreamId streamId = link.hello().getStreamId(rankingId);
        boolean continuesStream = site.isContinuedBy(streamId);
        Certificate base = continuesStream ? site.getCertificate() : Certificate.EMPTY;
        int keyByteBudget = Math.min(link.hello().linkBytesPerSecond(), MAX_PLAN_KEY_BYTES / rankingCount);
        PlanStream plans =
                new PlanStream(streamId, continuesStream ? site::getCertificate : () -> base, keyByteBudget, rowPool);
        RankingChannel channel =
                new RankingChannel(nextIndex++, rankingId, streamId, plans, continuesStream ? site.getSequence() : 0);
        channels.put(channel.index, channel);
        channelsByRankingId.put(rankingId, channel);
        return new StreamStart(
                streamId,
                channel.sequence,
                CertificateCodec.computeDigest(base),
                site.getCertificate().coverage().windowStartMs());
    }

    private RankingChannel getChannel(int rankingId) {
        return Objects.requireNonNull(channelsByRankingId.get(rankingId));
    }
}
