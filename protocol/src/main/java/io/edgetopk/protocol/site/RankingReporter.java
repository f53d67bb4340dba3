package io.edgetopk.protocol.site;

import io.edgetopk.protocol.Key;
import io.edgetopk.protocol.Output;
import io.edgetopk.protocol.certificate.Certificate;
import io.edgetopk.protocol.certificate.Coverage;
import io.edgetopk.protocol.certificate.Limits;
import io.edgetopk.protocol.certificate.PlanCodec;
import io.edgetopk.protocol.codec.Payload;
import io.edgetopk.protocol.link.LinkScheduler;
import io.edgetopk.protocol.message.Message.RankingReport;
import io.edgetopk.protocol.message.Message.StreamStart;
import io.edgetopk.protocol.ranking.RankingCatalog;
import io.edgetopk.protocol.ranking.Window;
import io.edgetopk.protocol.site.CertificateBuilder.CutKind;
import io.edgetopk.protocol.site.CertificateBuilder.KeyBudget;
import io.edgetopk.protocol.site.LeaderClock.Tick;
import io.edgetopk.protocol.site.StoreTask.CertificateRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * One ranking in one session: decides when it needs a certificate, and has the driver seal the cut and build it. One
 * certificate is in progress at a time. A tick or an urgent plan that arrives meanwhile is served by the next.
 *
 * <p>The next certificate starts only when the last is in a frame, and its bulk channel is not full. So a ranking
 * that waits for the link or for the leader skips ticks.
 */
final class RankingReporter {
    /** The size of keys on the link relative to their bytes, before the first measurement and at best. */
    private static final double INITIAL_COMPRESSION_RATIO = 0.5;

    private static final double MIN_COMPRESSION_RATIO = 0.3;

    /** Fewer key bytes than this in a report do not show how well keys compress. */
    private static final int MIN_SAMPLE_BYTES = 4096;

    /** On a fast link, waiting keys would otherwise keep a core building certificates. */
    private static final long MIN_BUILD_INTERVAL_MS = 50;

    /** The age at which the leader flags a site as stale. */
    private static final long MAX_COUNTED_CUT_AGE_MS = 2000;

    final int index;
    final CountResponder counts;
    final CutSchedule cuts;

    /** Its id is fixed, but a catalog update can change the rules of its time zone. */
    RankingCatalog.Entry ranking;

    private final RankingStream stream;
    private final long minWindowStartMs;
    private final CertificateBuilder builder;
    private final LinkScheduler<?> scheduler;
    private final InputProgress input;
    private final ObjLongConsumer<ReportPart> listener;
    private final List<Payload> pendingPlans = new ArrayList<>();

    private @Nullable Tick pendingTick;
    private boolean isPendingCutExtra;
    private boolean isCutExtra;
    private @Nullable Cut cut;
    private long sealedAtMs;
    private long startedAtMs = Long.MIN_VALUE;
    private boolean hasWaitingKeys;
    private boolean isClosed;

    private boolean hasUnsentPart;
    private boolean hasUrgentPlan;
    /** False until the session's first plan. A certificate under older rules, or none, would leave the ranking unproved for all sites. */
    private boolean hasPlan;

    private long builtAtMs = Long.MIN_VALUE;
    private double compressionRatio = INITIAL_COMPRESSION_RATIO;

    /** {@code listener} takes each finished certificate, and the time. */
    RankingReporter(
            int index,
            RankingCatalog.Entry ranking,
            long clusterId,
            StreamStart start,
            RankingStream stream,
            CutSchedule cuts,
            LinkScheduler<?> scheduler,
            InputProgress input,
            ObjLongConsumer<ReportPart> listener) {
        this.index = index;
        this.stream = stream;
        this.cuts = cuts;
        counts = new CountResponder(stream);
        this.scheduler = scheduler;
        this.input = input;
        this.listener = listener;
        this.ranking = ranking;
        minWindowStartMs = start.minWindowStartMs();
        builder = new CertificateBuilder(stream.certificates.getLatest(), clusterId);
    }

    void handleTick(Tick tick, long nowMs) {
        if (ranking.isInternal() || cuts.handleTick(tick, ranking.definition().window(), nowMs)) {
            requestCut(tick, /* isExtra= */ false);
        }
    }

    /** See {@link RankingReport#isExtraCut}. */
    void requestCut(Tick tick, boolean isExtra) {
        pendingTick = tick;
        isPendingCutExtra = isExtra;
    }

    boolean holdsCut() {
        return cut != null
                && !cuts.isCutRequired()
                && CertificateBuilder.holdsCut(stream.certificates.getLatest(), pendingPlans);
    }

    /** Returns true if the plan is urgent. */
    boolean handlePlan(Payload encodedPlan, long nowMs) {
        boolean isUrgent = PlanCodec.isUrgent(encodedPlan);
        PlanCodec.readLimits(encodedPlan).ifPresent(limits -> cuts.handleLimits(limits.holdCut(), isUrgent, nowMs));
        pendingPlans.add(encodedPlan);
        hasPlan = true;
        hasUrgentPlan |= isUrgent;
        return isUrgent;
    }

    void handleSent() {
        hasUnsentPart = false;
    }

    void measureCompression(List<Key> keys, int frameBytes) {
        long keyBytes = keys.stream()
                .mapToLong(key -> key.getLength() + EntrySelection.BYTES_PER_ADDED_COUNT)
                .sum();
        if (keyBytes >= MIN_SAMPLE_BYTES) {
            compressionRatio = Math.max(MIN_COMPRESSION_RATIO, Math.min(1, (double) frameBytes / keyBytes));
        }
    }

    /** Discards the certificate in progress, because the next session may have rewound the stream. */
    void close() {
        isClosed = true;
    }

    boolean isClosed() {
        return isClosed;
    }

    boolean hasWaitingKeys() {
        return hasWaitingKeys;
    }

    /** Returns when the certificate in progress was started, or {@link Long#MIN_VALUE} if there is none. */
    long getStartedAtMs() {
        return startedAtMs;
    }

    /** Returns when the next certificate is due: for a tick or an urgent plan at once, and for waiting keys when the link is idle. */
    long getNextDeadlineMs() {
        if (!hasPlan || stream.isBusy || hasUnsentPart || scheduler.isChannelFull(index)) {
            return Long.MAX_VALUE;
        } else if (pendingTick != null || (hasUrgentPlan && cut != null)) {
            return builtAtMs;
        }
        return hasWaitingKeys ? Math.max(scheduler.getIdleAtMs(), builtAtMs + MIN_BUILD_INTERVAL_MS) : Long.MAX_VALUE;
    }

    long getSealedAtMs() {
        return sealedAtMs;
    }

    /** Returns the latest cut. While the stream is busy, only its coverage and its event counts may be read. */
    Optional<Cut> getCut() {
        return Optional.ofNullable(cut);
    }

    /** Returns the latest cut unless it is old, as a held one becomes. A count of it would pass for a fresh one. */
    Optional<Cut> findFreshCut(long nowMs) {
        return getCut().filter(unused -> nowMs - sealedAtMs <= MAX_COUNTED_CUT_AGE_MS);
    }

    /** The ranking has shares of the routine lane, {@code routineBytes}, and of what the link carries in a tick, {@code tickBytes}. */
    void startIfDue(double routineBytes, double tickBytes, long nowMs, Output output) {
        if (nowMs < getNextDeadlineMs()) {
            return;
        }
        Tick tick = pendingTick;
        List<Payload> plans = List.copyOf(pendingPlans);
        boolean sealsCut = tick != null && !holdsCut();
        double deferrableBytes =
                sealsCut && !hasUrgentPlan && !hasWaitingKeys ? routineBytes : scheduler.getPartBytes();
        KeyBudget budget = new KeyBudget(
                (long) (scheduler.getPartBytes() / compressionRatio),
                (long) (deferrableBytes / compressionRatio),
                (long) (tickBytes / compressionRatio),
                cuts.hasOutdatedLimits()
                        ? Limits.FIRST_KEYS_PER_RANK * ranking.definition().k()
                        : Integer.MAX_VALUE,
                stream.certificates.getMaxUnits(),
                stream.certificates.getMaxAddedUnits());
        CutKind sameCutKind = hasUrgentPlan || hasWaitingKeys ? CutKind.SAME : CutKind.HELD;
        isCutExtra = sealsCut && isPendingCutExtra;
        if (tick != null && !sealsCut) {
            cuts.handleHeld();
        }
        pendingTick = null;
        pendingPlans.clear();
        hasUrgentPlan = false;
        stream.isBusy = true;
        startedAtMs = nowMs;
        if (tick != null && sealsCut) {
            Window window = ranking.definition().window();
            long windowStartMs =
                    Math.max(minWindowStartMs, tick.getWindowStartMs(window, input.getClosingDelayMs(window, nowMs)));
            output.tasks()
                    .add(new StoreTask.SealCut(
                            ranking.id(), windowStartMs, new CertificateRequest(this, tick, plans, budget)));
        } else {
            startBuild(sameCutKind, 0, new CertificateRequest(this, null, plans, budget), output);
        }
    }

    /**
     * Returns false if the stream cannot continue, and needs a new session. That happens when the log was restored from
     * before a merge, which moves no watermark, and the journal was not.
     */
    boolean handleSealed(CertificateRequest request, Cut sealed, Output output) {
        Coverage coverage = sealed.getCoverage();
        if (!coverage.hasWindow()
                && coverage.progress()
                        < stream.certificates
                                .getLatest()
                                .certificate()
                                .coverage()
                                .progress()) {
            stream.isBusy = false;
            stream.certificates.startNewStream();
            return false;
        }
        CutKind kind = cut == null ? CutKind.FIRST : CutKind.NEW;
        Tick tick = Objects.requireNonNull(request.sealTick());
        double elapsedTicks = (double) (startedAtMs - sealedAtMs) / tick.lengthMs();
        cut = tick.flagPeriod(sealed, ranking.definition().window(), input);
        sealedAtMs = startedAtMs;
        if (!ranking.isInternal()) {
            cuts.handleSealed(coverage, sealedAtMs);
        }
        startBuild(kind, elapsedTicks, request, output);
        return true;
    }

    private void startBuild(CutKind kind, double elapsedTicks, CertificateRequest request, Output output) {
        output.tasks()
                .add(new StoreTask.BuildCertificate(
                        stream,
                        stream.certificates.getSequence(),
                        stream.certificates.getLatest(),
                        builder,
                        Objects.requireNonNull(cut),
                        kind,
                        elapsedTicks,
                        request));
    }

    void handleBuilt(CertificateRequest request, CertificateBuilder.Result result, long nowMs) {
        stream.isBusy = false;
        long partStartedAtMs = startedAtMs;
        startedAtMs = Long.MIN_VALUE;
        if (isClosed) {
            return;
        }
        stream.certificates.appendReport(ranking.id(), request.plans(), result);
        hasWaitingKeys = result.hasWaitingKeys();
        Certificate certificate = result.certificate().certificate();
        if (certificate.limits().borderShare() == 0 && certificate.backlog().raisedBorder() > 0) {
            cuts.handleUnplannedBacklog();
        }
        hasUnsentPart = true;
        builtAtMs = nowMs;
        Cut source = Objects.requireNonNull(cut);
        Tick sealTick = request.sealTick();
        boolean isAligned = sealTick == null
                || (!source.isMistimed()
                        && sealTick.isAligned(
                                ranking.definition().window(),
                                source.getCoverage().windowStartMs()));
        listener.accept(
                new ReportPart(
                        this, sealTick, isAligned, isCutExtra, request.plans().size(), partStartedAtMs, result),
                nowMs);
    }
}
