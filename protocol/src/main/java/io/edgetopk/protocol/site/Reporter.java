package io.edgetopk.protocol.site;

import static io.edgetopk.protocol.codec.MalformedDataException.checkRange;
import static java.util.Objects.requireNonNull;

import io.edgetopk.protocol.ClockOffsets;
import io.edgetopk.protocol.Key;
import io.edgetopk.protocol.Output;
import io.edgetopk.protocol.codec.MalformedDataException;
import io.edgetopk.protocol.codec.Payload;
import io.edgetopk.protocol.datagram.Delivery;
import io.edgetopk.protocol.link.KeyNames;
import io.edgetopk.protocol.link.Lane;
import io.edgetopk.protocol.link.LinkScheduler;
import io.edgetopk.protocol.link.MessageSender;
import io.edgetopk.protocol.message.Message.Bulk;
import io.edgetopk.protocol.message.Message.BulkReceived;
import io.edgetopk.protocol.message.Message.CatalogUpdate;
import io.edgetopk.protocol.message.Message.CountQuery;
import io.edgetopk.protocol.message.Message.PlanUpdate;
import io.edgetopk.protocol.message.Message.RankingPlan;
import io.edgetopk.protocol.message.Message.Resume;
import io.edgetopk.protocol.message.Message.Schedule;
import io.edgetopk.protocol.message.Message.SiteStatus;
import io.edgetopk.protocol.message.Message.StatusChange;
import io.edgetopk.protocol.message.Message.StreamStart;
import io.edgetopk.protocol.message.MessageCodec;
import io.edgetopk.protocol.ranking.EventCounts;
import io.edgetopk.protocol.ranking.RankingCatalog;
import io.edgetopk.protocol.site.LeaderClock.Tick;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The site's end of one session: starts the rankings' certificates on the leader's schedule, and collects them into one
 * frame a tick. A ranking that is slow follows in a later frame, and one with many keys in the bulk lane.
 */
final class Reporter {
    /** A frame waits this long for a certificate in progress. At a loaded site one takes 20 to 65 ms on average. */
    static final long MAX_FRAME_DELAY_MS = 150;

    /** Event counts and sizes are for operators, and are sent at most this often. */
    private static final long STATUS_INTERVAL_MS = 5000;

    /** Allows for a tick and a round trip. */
    private static final long MAX_CATALOG_AGE_MS = 3000;

    /** With the age, this stays below {@link CatalogUpdate#ADOPTION_WAIT_MS}. */
    private static final long MAX_CATALOG_TRANSFER_MS = 1500;

    /** By index, in order. */
    private final Map<Integer, RankingReporter> rankings = new LinkedHashMap<>();

    private final InputProgress input;
    private final LongSupplier retainedBytes;
    private final LeaderClock clock;
    private final long clusterId;
    private final long sessionNumber;
    private final LinkScheduler<ReportPart> scheduler;
    private final KeyNames names = new KeyNames(UnaryOperator.identity());
    private final ReportSender sender;
    private int nextIndex;

    private @Nullable Tick latestTick;
    private boolean isTickUnsent;
    /** False if the latest tick is only for some rankings' cuts, so that the leader does not expect its frame. */
    private boolean isTickScheduled;

    private long frameDeadlineMs = Long.MAX_VALUE;

    /** When the newest content of the next frame was started: a tick or a certificate. */
    private long contentStartedAtMs = Long.MIN_VALUE;

    /** Null until the first tick, which replaces whatever status an earlier session left. */
    private @Nullable StatusChange sentStatus;

    /** By ranking index, the event counts that the leader has. */
    private final Map<Integer, EventCounts> sentEventCounts = new HashMap<>();

    private long nextStatusMs = Long.MIN_VALUE;

    Reporter(
            SiteSettings settings,
            Resume resume,
            EventClock eventClock,
            InputProgress input,
            LongSupplier retainedBytes,
            long nowMs) {
        this.input = input;
        this.retainedBytes = retainedBytes;
        clock = new LeaderClock(resume.schedule(), eventClock, nowMs);
        clusterId = resume.clusterId();
        sessionNumber = resume.sessionNumber();
        scheduler = new LinkScheduler<>(settings.linkBytesPerSecond());
        sender = new ReportSender(sessionNumber, resume.schedule().leaderTimeMs(), scheduler, names);
    }

    boolean hasRanking(int rankingId) {
        return rankings.values().stream().anyMatch(reporter -> reporter.ranking.id() == rankingId);
    }

    void addRanking(RankingCatalog.Entry entry, StreamStart start, RankingStream stream, CutSchedule cuts) {
        rankings.put(
                nextIndex,
                new RankingReporter(
                        nextIndex, entry, clusterId, start, stream, cuts, scheduler, input, this::handleCertificate));
        nextIndex++;
    }

    /** Ends the rankings that are not in {@code catalog}. */
    void retainRankings(RankingCatalog catalog) {
        for (RankingReporter reporter : List.copyOf(rankings.values())) {
            if (!catalog.containsId(reporter.ranking.id())) {
                reporter.close();
                rankings.remove(reporter.index);
                sentEventCounts.remove(reporter.index);
            } else {
                catalog.entries().stream()
                        .filter(entry -> entry.id() == reporter.ranking.id())
                        .forEach(entry -> reporter.ranking = entry);
            }
        }
    }

    /**
     * Returns true if the creation of a ranking of {@code update} may have ended without this site. The age is measured from
     * this site's own tick, so neither a wall clock nor a delayed schedule can shorten it.
     */
    boolean isLate(CatalogUpdate update, long nowMs) {
        double transferMs = 1000.0 * MessageCodec.encode(update).length / scheduler.getBytesPerSecond();
        return update.lastTickMs() == CatalogUpdate.NO_TICK
                || clock.getLeaderTimeMs(nowMs) - update.lastTickMs()
                        > MAX_CATALOG_AGE_MS + Math.min(transferMs, MAX_CATALOG_TRANSFER_MS);
    }

    void handleSchedule(Schedule schedule, long nowMs) {
        clock.handleSchedule(schedule, nowMs);
    }

    void handleRateLimit(int bytesPerSecond) {
        scheduler.setRateLimit(bytesPerSecond);
    }

    void handleBulk(Bulk bulk, long nowMs, MessageSender link) {
        if (!(bulk.message() instanceof PlanUpdate update) || update.plans().size() != 1) {
            throw new MalformedDataException("a bulk frame of the leader must have one plan");
        } else if (bulk.sessionNumber() == sessionNumber) {
            handlePlans(update, Lane.BULK, nowMs);
            link.sendMessage(new BulkReceived(update.plans().get(0).rankingIndex()), Delivery.ROUTINE);
        }
    }

    void handleBulkReceived(int rankingIndex) {
        scheduler.handleBulkReceived(rankingIndex);
    }

    /** A plan in the bulk lane can arrive after its ranking has ended. */
    void handlePlans(PlanUpdate update, Lane lane, long nowMs) {
        List<Key> keys = names.decodeKeys(update.keyNames(), lane);
        int keyIndex = 0;
        for (RankingPlan plan : update.plans()) {
            checkRange("rankingIndex", plan.rankingIndex(), 0, nextIndex - 1);
            checkRange("keyCount", plan.keyCount(), 0, keys.size() - keyIndex);
            Payload payload = new Payload(plan.plan(), keys.subList(keyIndex, keyIndex + plan.keyCount()));
            keyIndex += plan.keyCount();
            RankingReporter ranking = rankings.get(plan.rankingIndex());
            if (ranking != null && ranking.handlePlan(payload, nowMs) && latestTick == null) {
                startTick(clock.createImmediateTick(nowMs), nowMs);
            }
        }
    }

    void handleCountQuery(CountQuery query) {
        rankings.values().stream()
                .filter(reporter -> reporter.ranking.id() == query.rankingId())
                .forEach(reporter -> reporter.counts.addQuery(query));
    }

    void close() {
        rankings.values().forEach(RankingReporter::close);
    }

    long getNextDeadlineMs() {
        long deadlineMs = Math.min(
                Math.min(clock.getNextTickMs(), frameDeadlineMs),
                isTickUnsent ? Long.MAX_VALUE : Math.min(scheduler.getNextRoutineMs(), scheduler.getNextDeadlineMs()));
        for (RankingReporter ranking : rankings.values()) {
            deadlineMs = Math.min(deadlineMs, Math.min(ranking.getNextDeadlineMs(), ranking.cuts.getNextDeadlineMs()));
        }
        return deadlineMs;
    }

    /** Adds the tasks that are due to {@code output}, and sends the frames that are. */
    void runDueWork(long nowMs, Output output, MessageSender link) {
        if (!isTickUnsent && nowMs >= clock.getNextTickMs()) {
            startTick(clock.takeDueTick(nowMs), nowMs);
        }
        rankings.values().forEach(ranking -> requestDueCut(ranking, nowMs));
        boolean isFrameDue = frameDeadlineMs != Long.MAX_VALUE
                && (nowMs >= Math.min(frameDeadlineMs, clock.getNextTickMs()) || isFrameComplete(nowMs));
        if (isFrameDue || (!isTickUnsent && nowMs >= scheduler.getNextRoutineMs())) {
            Tick tick = Objects.requireNonNull(latestTick);
            sender.sendRoutineParts(
                    tick,
                    isTickUnsent,
                    isTickScheduled,
                    isTickUnsent ? takeChangedStatus(tick, nowMs) : null,
                    nowMs,
                    link);
            isTickUnsent = false;
            frameDeadlineMs = Long.MAX_VALUE;
            contentStartedAtMs = Long.MIN_VALUE;
        }
        if (latestTick != null && !isTickUnsent) {
            sender.sendBulkParts(latestTick, nowMs, link);
        }
        long waitingCount = rankings.values().stream()
                .filter(RankingReporter::hasWaitingKeys)
                .count();
        double tickBytes = latestTick == null ? 0 : scheduler.getBytesPerSecond() * latestTick.lengthMs() / 1000;
        for (RankingReporter ranking : rankings.values()) {
            // One share of the routine lane is left for the counts.
            ranking.startIfDue(
                    scheduler.getRoutineBytes() / (rankings.size() + 1),
                    tickBytes / Math.max(1, waitingCount),
                    nowMs,
                    output);
            ranking.findFreshCut(nowMs).ifPresent(cut -> ranking.counts.startIfIdle(cut, output));
            ranking.counts.takeReplies().forEach(reply -> link.sendMessage(reply, Delivery.URGENT));
        }
    }

    /**
     * Returns true if no certificate is worth waiting for. One that was slow before the frame's content was started is not. One
     * that started with it is, however long both have taken: on a busy core they finish one after the other.
     */
    private boolean isFrameComplete(long nowMs) {
        return rankings.values().stream()
                .allMatch(ranking -> ranking.getStartedAtMs() <= contentStartedAtMs - MAX_FRAME_DELAY_MS
                        && nowMs < ranking.getNextDeadlineMs());
    }

    private void startTick(Tick tick, long nowMs) {
        announceTick(tick, /* isScheduled= */ true, nowMs);
        rankings.values().forEach(ranking -> ranking.handleTick(tick, nowMs));
    }

    /** A cut between two ticks needs a tick of its own for its time, unless one is just being reported. */
    private void requestDueCut(RankingReporter ranking, long nowMs) {
        CutSchedule.DueCut due = ranking.cuts.takeDueCut(clock.getTickMs(), nowMs);
        if (due != CutSchedule.DueCut.NONE && ranking.holdsCut()) {
            ranking.cuts.handleHeld();
        } else if (due != CutSchedule.DueCut.NONE) {
            if (!isTickUnsent) {
                announceTick(clock.createImmediateTick(nowMs), /* isScheduled= */ false, nowMs);
            }
            ranking.requestCut(Objects.requireNonNull(latestTick), due == CutSchedule.DueCut.EXTRA);
        }
    }

    private void announceTick(Tick tick, boolean isScheduled, long nowMs) {
        latestTick = tick;
        isTickUnsent = true;
        isTickScheduled = isScheduled;
        scheduleFrame(nowMs, nowMs);
    }

    private void handleCertificate(ReportPart part, long nowMs) {
        sender.addPart(part);
        scheduleFrame(part.startedAtMs(), nowMs);
    }

    private void scheduleFrame(long startedAtMs, long nowMs) {
        contentStartedAtMs = Math.max(contentStartedAtMs, startedAtMs);
        frameDeadlineMs = Math.min(frameDeadlineMs, nowMs + MAX_FRAME_DELAY_MS);
    }

    private @Nullable StatusChange takeChangedStatus(Tick tick, long nowMs) {
        long clockOffsetMs = ClockOffsets.selectReported(
                tick.clockDifferenceMs(), sentStatus == null ? 0 : sentStatus.clockOffsetMs());
        int laggingSenderCount = input.getSenders().laggingCount();
        boolean isUnchanged = sentStatus != null
                && laggingSenderCount == sentStatus.laggingSenders()
                && clockOffsetMs == sentStatus.clockOffsetMs();
        if (isUnchanged && nowMs < nextStatusMs) {
            return null;
        }
        SortedMap<Integer, EventCounts> addedCounts = new TreeMap<>();
        for (RankingReporter ranking : rankings.values()) {
            ranking.getCut()
                    .filter(cut -> cut.getCoverage().weighted()
                            || !cut.getEventCounts().equals(EventCounts.createComplete(cut.getCoverage())))
                    .map(Cut::getEventCounts)
                    .ifPresent(counts -> {
                        EventCounts sent = sentEventCounts.put(ranking.index, counts);
                        if (!counts.equals(sent)) {
                            addedCounts.put(ranking.index, sent == null ? counts : counts.subtract(sent));
                        }
                    });
        }
        long size = SiteStatus.roundSize(retainedBytes.getAsLong());
        if (isUnchanged
                && addedCounts.isEmpty()
                && size == requireNonNull(sentStatus).retainedBytes()) {
            return null;
        }
        nextStatusMs = addedCounts.isEmpty() && size == 0 ? nowMs : nowMs + STATUS_INTERVAL_MS;
        sentStatus = new StatusChange(clockOffsetMs, laggingSenderCount, addedCounts, size);
        return sentStatus;
    }
}
