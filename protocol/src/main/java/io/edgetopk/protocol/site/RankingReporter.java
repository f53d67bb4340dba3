package io.edgetopk.protocol.site;

import io.edgetopk.protocol.Output;
import io.edgetopk.protocol.certificate.PlanCodec;
import io.edgetopk.protocol.codec.MalformedDataException;
import io.edgetopk.protocol.codec.WireAccounting;
import io.edgetopk.protocol.message.Message.StreamStart;
import io.edgetopk.protocol.ranking.RankingCatalog;
import io.edgetopk.protocol.site.CertificateBuilder.CutKind;
import io.edgetopk.protocol.site.LeaderClock.Tick;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * One ranking in one session: decides when it needs a certificate, and has the driver seal the cut and build it. One
 * certificate is in progress at a time. A tick or an urgent plan that arrives meanwhile is served by the next.
 */
final class RankingReporter {
    /** Takes a finished certificate. {@code sealTick} is null unless its cut is new. */
    interface Listener {
        void handleCertificate(
                RankingReporter source, @Nullable Tick sealTick, int adoptedPlanCount, byte[] diff, long nowMs);
    }

    final int index;
    final RankingCatalog.Entry ranking;
    final CountResponder counts;

    private final RankingStream stream;
    private final long minWindowStartMs;
    private final CertificateBuilder builder;
    private final LinkPacer pacer;
    private final Listener listener;
    private final List<byte[]> pendingPlans = new ArrayList<>();

    private @Nullable Tick pendingTick;
    private @Nullable Cut cut;
    private long sealedAtMs;
    private long startedAtMs = Long.MIN_VALUE;
    private boolean hasWaitingKeys;
    private boolean isClosed;

    /** When a certificate is due without a tick: for an urgent plan, or for keys that the last had no room for. */
    private long replyAtMs = Long.MAX_VALUE;

    RankingReporter(
            int index,
            RankingCatalog.Entry ranking,
            StreamStart start,
            RankingStream stream,
            LinkPacer pacer,
            Listener listener) {
        this.index = index;
        this.stream = stream;
        counts = new CountResponder(stream);
        this.pacer = pacer;
        this.listener = listener;
        this.ranking = ranking;
        minWindowStartMs = start.minWindowStartMs();
        builder = new CertificateBuilder(stream.certificates.getLatest());
        hasWaitingKeys = start.baseSequence() == 0;
    }

    void handleTick(Tick tick) {
        pendingTick = tick;
    }

    /** Returns true if the plan is urgent. */
    boolean handlePlan(byte[] encodedPlan, long nowMs) {
        boolean isUrgent = PlanCodec.isUrgent(encodedPlan);
        pendingPlans.add(encodedPlan);
        if (isUrgent) {
            replyAtMs = nowMs;
        }
        return isUrgent;
    }

    /** Discards the certificate in progress, because the next session may have rewound the stream. */
    void close() {
        isClosed = true;
    }

    boolean hasWaitingKeys() {
        return hasWaitingKeys;
    }

    /** Returns when the certificate in progress was started, or {@link Long#MIN_VALUE} if there is none. */
    long getStartedAtMs() {
        return startedAtMs;
    }

    long getNextDeadlineMs() {
        return stream.isBusy || cut == null ? Long.MAX_VALUE : replyAtMs;
    }

    /** Returns the latest cut. While the stream is busy, only its coverage and its event counts may be read. */
    Optional<Cut> getCut() {
        return Optional.ofNullable(cut);
    }

    /** {@code shareCount} rankings divide the link's rate, or the leader's limit if that is lower. */
    void startIfDue(int rateLimit, int shareCount, long nowMs, Output output) {
        if (stream.isBusy || (pendingTick == null && nowMs < getNextDeadlineMs())) {
            return;
        }
        Tick tick = pendingTick;
        List<byte[]> plans = List.copyOf(pendingPlans);
        long byteBudget = pacer.refillBudget(rateLimit, shareCount, nowMs);
        pendingTick = null;
        pendingPlans.clear();
        stream.isBusy = true;
        startedAtMs = nowMs;
        if (tick != null
                && (cut == null
                        || (byteBudget > 0 && !CertificateBuilder.holdsCut(stream.certificates.getLatest(), plans)))) {
            replyAtMs = Long.MAX_VALUE;
            sealCut(tick, plans, byteBudget, output);
        } else {
            CutKind kind = tick == null || nowMs >= replyAtMs ? CutKind.SAME : CutKind.HELD;
            if (kind == CutKind.SAME || !plans.isEmpty()) {
                replyAtMs = Long.MAX_VALUE;
            }
            buildCertificate(kind, null, 0, plans, byteBudget, output);
        }
    }

    private void sealCut(Tick tick, List<byte[]> plans, long byteBudget, Output output) {
        long windowStartMs = Math.max(
                minWindowStartMs, tick.getWindowStartMs(ranking.definition().window()));
        output.tasks().add(StoreTask.createWrite(log -> {
            Cut sealed = log.sealCut(ranking.id(), windowStartMs);
            return (nowMs, nextOutput) -> {
                CutKind kind = cut == null ? CutKind.FIRST : CutKind.NEW;
                double elapsedTicks = (double) (startedAtMs - sealedAtMs) / tick.lengthMs();
                cut = sealed;
                sealedAtMs = startedAtMs;
                buildCertificate(kind, tick, elapsedTicks, plans, byteBudget, nextOutput);
            };
        }));
    }

    private void buildCertificate(
            CutKind kind,
            @Nullable Tick sealTick,
            double elapsedTicks,
            List<byte[]> plans,
            long byteBudget,
            Output output) {
        Cut source = Objects.requireNonNull(cut);
        long baseSequence = stream.certificates.getSequence();
        SiteCertificate base = stream.certificates.getLatest();
        output.tasks().add(StoreTask.createRead(() -> {
            try {
                WireAccounting.getListener().selectRanking(ranking.id());
                CertificateBuilder.Result result = builder.build(plans, source, kind, elapsedTicks, byteBudget);
                stream.journal.addReport(baseSequence, base, plans, result);
                return (nowMs, unused) -> handleBuilt(result, sealTick, plans.size(), nowMs);
            } catch (RuntimeException exception) {
                return (nowMs, unused) -> {
                    stream.isBusy = false;
                    if (!stream.isDeleted && !(isClosed && exception instanceof MalformedDataException)) {
                        throw exception;
                    }
                };
            }
        }));
    }

    private void handleBuilt(CertificateBuilder.Result result, @Nullable Tick sealTick, int planCount, long nowMs) {
        stream.isBusy = false;
        startedAtMs = Long.MIN_VALUE;
        if (isClosed) {
            return;
        }
        stream.certificates.append(result.certificate());
        pacer.consume(result.diff().length);
        hasWaitingKeys = result.hasWaitingKeys();
        if (hasWaitingKeys && replyAtMs == Long.MAX_VALUE) {
            replyAtMs = Math.max(pacer.getRefilledAtMs(), nowMs + Reporter.MAX_FRAME_DELAY_MS);
        }
        listener.handleCertificate(this, sealTick, planCount, result.diff(), nowMs);
    }
}
