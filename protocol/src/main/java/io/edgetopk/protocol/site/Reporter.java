package io.edgetopk.protocol.site;

import static io.edgetopk.protocol.codec.MalformedDataException.checkRange;

import io.edgetopk.protocol.Output;
import io.edgetopk.protocol.message.Message.CountQuery;
import io.edgetopk.protocol.message.Message.CountReply;
import io.edgetopk.protocol.message.Message.RankingPlan;
import io.edgetopk.protocol.message.Message.RankingReport;
import io.edgetopk.protocol.message.Message.Report;
import io.edgetopk.protocol.message.Message.Resume;
import io.edgetopk.protocol.message.Message.Schedule;
import io.edgetopk.protocol.message.Message.SiteStatus;
import io.edgetopk.protocol.message.TickTimeCoder;
import io.edgetopk.protocol.ranking.EventCounts;
import io.edgetopk.protocol.ranking.RankingCatalog;
import io.edgetopk.protocol.site.LeaderClock.Tick;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The site's end of one session: starts the rankings' certificates on the leader's schedule, and collects them into one
 * frame a tick. A ranking that is slow or has many keys to send gets frames of its own, so that it delays no other.
 */
final class Reporter {
    /** A frame waits this long for a certificate in progress: half of what the leader allows beyond the round trip. */
    static final long MAX_FRAME_DELAY_MS = 50;

    /** A certificate above this size does not fit in one packet. */
    private static final int MAX_SHARED_DIFF_BYTES = 1000;

    /** Event counts are for operators, and are sent at most this often. */
    private static final long STATUS_INTERVAL_MS = 5000;

    /** A certificate that waits for its frame. {@code sealTick} is null unless its cut is new. */
    @SuppressWarnings("ArrayRecordComponent") // Opaque bytes that are never compared.
    private record Finished(int index, @Nullable Tick sealTick, boolean isAligned, int adoptedPlanCount, byte[] diff) {}

    private final List<RankingReporter> rankings = new ArrayList<>();
    private final IntSupplier laggingSenders;
    private final LeaderClock clock;
    private final TickTimeCoder timeCoder;
    private final List<Finished> finished = new ArrayList<>();
    private int rateLimit = Integer.MAX_VALUE;

    private @Nullable Tick latestTick;
    private boolean isTickUnsent;
    private long frameDeadlineMs = Long.MAX_VALUE;

    /** Null until the first tick, which replaces whatever status an earlier session left. */
    private @Nullable SiteStatus sentStatus;

    private long nextStatusMs = Long.MIN_VALUE;

    /** {@code streams} has one element for each stream of {@code resume}. */
    Reporter(
            SiteSettings settings,
            Resume resume,
            List<RankingStream> streams,
            EventClock eventClock,
            IntSupplier laggingSenders,
            long nowMs) {
        this.laggingSenders = laggingSenders;
        clock = new LeaderClock(resume.schedule(), eventClock, nowMs);
        timeCoder = new TickTimeCoder(resume.schedule().leaderTimeMs());
        for (RankingCatalog.Entry entry :
                resume.catalog().selectForSite(settings.labels()).entries()) {
            int index = rankings.size();
            LinkPacer pacer = new LinkPacer(settings.linkBytesPerSecond(), nowMs);
            rankings.add(new RankingReporter(
                    index, entry, resume.streams().get(index), streams.get(index), pacer, this::handleCertificate));
        }
    }

    void handleSchedule(Schedule schedule, long nowMs) {
        clock.handleSchedule(schedule, nowMs);
    }

    void handleRateLimit(int bytesPerSecond) {
        rateLimit = bytesPerSecond;
    }

    void handlePlans(List<RankingPlan> plans, long nowMs) {
        for (RankingPlan plan : plans) {
            checkRange("rankingIndex", plan.rankingIndex(), 0, rankings.size() - 1);
            if (rankings.get(plan.rankingIndex()).handlePlan(plan.plan(), nowMs) && latestTick == null) {
                startTick(clock.createImmediateTick(nowMs), nowMs);
            }
        }
    }

    void handleCountQuery(CountQuery query) {
        rankings.stream()
                .filter(reporter -> reporter.ranking.id() == query.rankingId())
                .forEach(reporter -> reporter.counts.addQuery(query));
    }

    List<CountReply> takeCountReplies() {
        return rankings.stream()
                .flatMap(reporter -> reporter.counts.takeReplies().stream())
                .toList();
    }

    void close() {
        rankings.forEach(RankingReporter::close);
    }

    long getNextDeadlineMs() {
        long deadlineMs = Math.min(clock.getNextTickMs(), frameDeadlineMs);
        for (RankingReporter ranking : rankings) {
            deadlineMs = Math.min(deadlineMs, ranking.getNextDeadlineMs());
        }
        return deadlineMs;
    }

    /** Adds the tasks that are due to {@code output}, and returns the frames that are. */
    List<Report> runDueWork(long nowMs, Output output) {
        if (!isTickUnsent && nowMs >= clock.getNextTickMs()) {
            startTick(clock.takeDueTick(nowMs), nowMs);
        }
        int waitingCount =
                (int) rankings.stream().filter(RankingReporter::hasWaitingKeys).count();
        boolean isComplete = true;
        for (RankingReporter ranking : rankings) {
            ranking.startIfDue(rateLimit, waitingCount + (ranking.hasWaitingKeys() ? 0 : 1), nowMs, output);
            ranking.getCut().ifPresent(cut -> ranking.counts.startIfIdle(cut, output));
            isComplete &= ranking.getStartedAtMs() <= nowMs - MAX_FRAME_DELAY_MS;
        }
        boolean isDue = isComplete || nowMs >= Math.min(frameDeadlineMs, clock.getNextTickMs());
        return frameDeadlineMs != Long.MAX_VALUE && isDue ? takeFrames(nowMs) : List.of();
    }

    private void startTick(Tick tick, long nowMs) {
        latestTick = tick;
        isTickUnsent = true;
        frameDeadlineMs = Math.min(frameDeadlineMs, nowMs + MAX_FRAME_DELAY_MS);
        rankings.forEach(ranking -> ranking.handleTick(tick));
    }

    private void handleCertificate(
            RankingReporter source, @Nullable Tick sealTick, int adoptedPlanCount, byte[] diff, long nowMs) {
        Cut cut = source.getCut().orElseThrow();
        boolean isAligned = sealTick == null
                || (!cut.isMistimed()
                        && sealTick.isAligned(
                                source.ranking.definition().window(),
                                cut.getCoverage().windowStartMs()));
        finished.add(new Finished(source.index, sealTick, isAligned, adoptedPlanCount, diff));
        frameDeadlineMs = Math.min(frameDeadlineMs, nowMs + MAX_FRAME_DELAY_MS);
    }

    private List<Report> takeFrames(long nowMs) {
        Tick tick = Objects.requireNonNull(latestTick);
        List<RankingReport> shared = new ArrayList<>();
        List<Report> frames = new ArrayList<>();
        BitSet largeRankings = new BitSet();
        for (Finished certificate : finished) {
            RankingReport report = new RankingReport(
                    certificate.index(),
                    getSealAgeMs(certificate, tick),
                    certificate.adoptedPlanCount(),
                    certificate.diff());
            if (finished.size() > 1
                    && (certificate.diff().length > MAX_SHARED_DIFF_BYTES || largeRankings.get(certificate.index()))) {
                largeRankings.set(certificate.index());
                frames.add(new Report(false, 0, List.of(report), null));
            } else {
                shared.add(report);
            }
        }
        if (isTickUnsent) {
            frames.add(0, new Report(true, timeCoder.encode(tick.timeMs()), shared, takeChangedStatus(tick, nowMs)));
        } else if (!shared.isEmpty()) {
            frames.add(0, new Report(false, 0, shared, null));
        }
        finished.clear();
        isTickUnsent = false;
        frameDeadlineMs = Long.MAX_VALUE;
        return frames;
    }

    private static long getSealAgeMs(Finished certificate, Tick latest) {
        Tick sealTick = certificate.sealTick();
        if (sealTick == null) {
            return RankingReport.SAME_CUT;
        }
        return certificate.isAligned()
                ? Math.max(0, latest.timeMs() - sealTick.timeMs())
                : RankingReport.MISALIGNED_CUT;
    }

    /** The clock offset is rounded to seconds, so that its jitter sends nothing. */
    private @Nullable SiteStatus takeChangedStatus(Tick tick, long nowMs) {
        long clockOffsetMs = 1000 * Math.round(tick.clockOffsetMs() / 1000.0);
        int laggingSenderCount = laggingSenders.getAsInt();
        if (sentStatus != null
                && nowMs < nextStatusMs
                && laggingSenderCount == sentStatus.laggingSenders()
                && (clockOffsetMs == 0) == (sentStatus.clockOffsetMs() == 0)) {
            return null;
        }
        SortedMap<Integer, EventCounts> eventCounts = new TreeMap<>();
        for (RankingReporter ranking : rankings) {
            ranking.getCut()
                    .filter(cut -> cut.getCoverage().weighted()
                            || !cut.getEventCounts().equals(EventCounts.createComplete(cut.getCoverage())))
                    .ifPresent(cut -> eventCounts.put(ranking.ranking.id(), cut.getEventCounts()));
        }
        SiteStatus status = new SiteStatus(clockOffsetMs, laggingSenderCount, eventCounts, null);
        if (status.equals(sentStatus)) {
            return null;
        }
        nextStatusMs = eventCounts.isEmpty() ? nowMs : nowMs + STATUS_INTERVAL_MS;

        sentStatus = status;
        return status;
    }
}
