package io.edgetopk.protocol.site;

import io.edgetopk.protocol.certificate.Certificate;
import io.edgetopk.protocol.certificate.CertificateDiff;
import io.edgetopk.protocol.certificate.DiffCodec;
import io.edgetopk.protocol.certificate.Plan;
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

    /** The part of the link that new keys may take. The rest is for headers and counts. */
    private static final double LINK_UTILIZATION = 0.85;

    private static final long MAX_BURST_BYTES = 1 << 20;

    private final SiteLog log;
    private final CertificateStream stream;
    private final TickTimeCoder timeCoder;
    private final long bytesPerSecond;
    private final List<Plan> pendingPlans = new ArrayList<>();

    private @Nullable Cut cut;
    private long leaderClockOffsetMs;
    private long nextTickMs;
    private int tickMs;
    private long byteBudget;
    private long budgetUpdatedAtMs;

    Reporter(SiteSettings settings, SiteLog log, CertificateStream stream, Schedule schedule, long nowMs) {
        this.log = log;
        this.stream = stream;
        timeCoder = new TickTimeCoder(schedule.leaderTimeMs());
        bytesPerSecond = Math.min(MAX_BURST_BYTES, (long) (settings.linkBytesPerSecond() * LINK_UTILIZATION));
        byteBudget = bytesPerSecond;
        budgetUpdatedAtMs = nowMs;
        nextTickMs = schedule.nextTickMs();
        handleSchedule(schedule, nowMs);
    }

    /** A tick that was due before the schedule's first one still takes place. */
    void handleSchedule(Schedule schedule, long nowMs) {
        leaderClockOffsetMs = schedule.leaderTimeMs() - nowMs;
        tickMs = schedule.tickMs();
        boolean tickPending = nextTickMs <= schedule.leaderTimeMs();
        nextTickMs = tickPending ? schedule.nextTickMs() - tickMs : schedule.nextTickMs();
    }

    Optional<Report> handlePlan(Plan plan, long nowMs) {
        pendingPlans.add(plan);
        if (!plan.urgent()) {
            return Optional.empty();
        }
        return Optional.of(createReport(cut == null, nowMs + leaderClockOffsetMs, nowMs));
    }

    long getNextDeadlineMs() {
        return nextTickMs - leaderClockOffsetMs;
    }

    Optional<Report> handleTimer(long nowMs) {
        long lateMs = nowMs - getNextDeadlineMs();
        if (lateMs < 0) {
            return Optional.empty();
        }
        long timeMs = lateMs <= TICK_TOLERANCE_MS ? nextTickMs : nextTickMs + lateMs;
        nextTickMs += (lateMs / tickMs + 1) * tickMs;
        return Optional.of(createReport(true, timeMs, nowMs));
    }

    private Report createReport(boolean isTick, long leaderTimeMs, long nowMs) {
        byteBudget = Math.min(bytesPerSecond, byteBudget + (nowMs - budgetUpdatedAtMs) * bytesPerSecond / 1000);
        budgetUpdatedAtMs = nowMs;

        Certificate draft = stream.getLatest().adopt(pendingPlans);
        Report.Kind kind = isTick ? Report.Kind.HELD_CUT : Report.Kind.REPLY;
        if (cut == null || (isTick && !draft.limits().holdCut() && byteBudget > 0)) {
            cut = log.sealCut();
            kind = Report.Kind.NEW_CUT;
        }
        CertificateDiff diff = SiteMonitor.computeDiff(draft, cut, byteBudget);
        stream.append(draft.apply(diff));
        byte[] encodedDiff = DiffCodec.encode(draft, diff);
        byteBudget -= encodedDiff.length;

        Report report = new Report(kind, pendingPlans.size(), isTick ? timeCoder.encode(leaderTimeMs) : 0, encodedDiff);
        pendingPlans.clear();
        return report;
    }
}
