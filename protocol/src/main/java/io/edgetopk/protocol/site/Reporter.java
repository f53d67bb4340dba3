package io.edgetopk.protocol.site;

import io.edgetopk.protocol.certificate.PlanCodec;
import io.edgetopk.protocol.message.Message.Report;
import io.edgetopk.protocol.message.Message.Schedule;
import io.edgetopk.protocol.message.TickTimeCoder;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The site's end of one session: seals cuts on the leader's schedule and turns them into reports. */
final class Reporter {
    /** A tick that runs at most this late reports its nominal time, which is cheaper and still a lower bound. */
    private static final long TICK_TOLERANCE_MS = 50;

    /** Checking the entries takes the thread that ingests, so a site with very many checks them less often. */
    private static final int ENTRIES_PER_MS = 80;

    private final SiteLog log;
    private final CertificateStream stream;
    private final TickTimeCoder timeCoder;
    private final CertificateBuilder builder;
    private final LinkPacer pacer;
    private final List<byte[]> pendingPlans = new ArrayList<>();

    private @Nullable Cut cut;
    private long sealedAtMs;
    private long leaderClockOffsetMs;
    private long nextTickMs;
    private int tickMs;
    /** When to send the keys that the last report had no room for. */
    private long continueAtMs = Long.MAX_VALUE;

    Reporter(SiteSettings settings, SiteLog log, CertificateStream stream, Schedule schedule, long nowMs) {
        this.log = log;
        this.stream = stream;
        builder = new CertificateBuilder(stream.getLatest());
        timeCoder = new TickTimeCoder(schedule.leaderTimeMs());
        pacer = new LinkPacer(settings.linkBytesPerSecond(), nowMs);
        leaderClockOffsetMs = schedule.leaderTimeMs() - nowMs;
        nextTickMs = schedule.nextTickMs();
        handleSchedule(schedule, nowMs);
    }

    /** A tick that was due before the schedule's first one still takes place. */
    void handleSchedule(Schedule schedule, long nowMs) {
        leaderClockOffsetMs = Math.max(schedule.leaderTimeMs() - nowMs, leaderClockOffsetMs - schedule.maxRewindMs());
        tickMs = schedule.tickMs();
        boolean tickPending = nextTickMs <= schedule.leaderTimeMs();
        nextTickMs = tickPending ? schedule.nextTickMs() - tickMs : schedule.nextTickMs();
    }

    void handleRateLimit(int bytesPerSecond) {
        pacer.limitRate(bytesPerSecond);
    }

    Optional<Report> handlePlan(byte[] plan, long nowMs) {
        pendingPlans.add(plan);
        if (!PlanCodec.isUrgent(plan)) {
            return Optional.empty();
        }
        return Optional.of(createReport(cut == null, nowMs + leaderClockOffsetMs, nowMs));
    }

    long getNextDeadlineMs() {
        return Math.min(continueAtMs, nextTickMs - leaderClockOffsetMs);
    }

    Optional<Report> handleTimer(long nowMs) {
        long lateMs = nowMs + leaderClockOffsetMs - nextTickMs;
        if (lateMs < 0) {
            return nowMs < continueAtMs ? Optional.empty() : Optional.of(createReport(false, 0, nowMs));
        }
        long timeMs = lateMs <= TICK_TOLERANCE_MS ? nextTickMs : nextTickMs + lateMs;
        nextTickMs += (lateMs / tickMs + 1) * tickMs;
        return Optional.of(createReport(true, timeMs, nowMs));
    }

    private Report createReport(boolean isTick, long leaderTimeMs, long nowMs) {
        long byteBudget = pacer.refillBudget(nowMs);
        CertificateBuilder.CutKind kind = isTick ? CertificateBuilder.CutKind.HELD : CertificateBuilder.CutKind.SAME;
        Report.Kind reportKind = isTick ? Report.Kind.HELD_CUT : Report.Kind.REPLY;
        double elapsedTicks = (double) (nowMs - sealedAtMs) / tickMs;
        boolean maySeal = !CertificateBuilder.holdsCut(stream.getLatest(), pendingPlans)
                && byteBudget > 0
                && nowMs >= sealedAtMs + getMinIntervalMs(stream.getLatest());
        if (cut == null || (isTick && maySeal)) {
            kind = cut == null ? CertificateBuilder.CutKind.FIRST : CertificateBuilder.CutKind.NEW;
            reportKind = Report.Kind.NEW_CUT;
            cut = log.sealCut();
            sealedAtMs = nowMs;
        }
        CertificateBuilder.Result result = builder.build(pendingPlans, cut, kind, elapsedTicks, byteBudget);
        stream.append(result.certificate());
        pacer.consume(result.diff().length);
        if (kind != CertificateBuilder.CutKind.HELD || !pendingPlans.isEmpty()) {
            continueAtMs = result.hasWaitingKeys()
                    ? Math.max(pacer.getRefilledAtMs(), nowMs + 2 * getMinIntervalMs(result.certificate()))
                    : Long.MAX_VALUE;
        }
        Report report =
                new Report(reportKind, pendingPlans.size(), isTick ? timeCoder.encode(leaderTimeMs) : 0, result.diff());
        pendingPlans.clear();
        return report;
    }

    private static long getMinIntervalMs(SiteCertificate certificate) {
        return certificate.certificate().entries().size() / ENTRIES_PER_MS;
    }
}
