package io.edgetopk.protocol.site;

import io.edgetopk.protocol.certificate.Coverage;
import io.edgetopk.protocol.ranking.Window;
import io.edgetopk.protocol.site.LeaderClock.Tick;
import java.util.function.LongSupplier;

/**
 * Decides at which ticks one ranking seals a cut, and when it seals one between two ticks.
 *
 * <p>Counts <i>start</i> with a ranking's creation, with the first record that it covers, and with each calendar period. Their first
 * proof needs a round, for which a cut a whole tick later leaves no time, and a cut of a few milliseconds names the wrong
 * keys. So the first cut is {@link #FIRST_CUT_DELAY_MS} after the start, whatever the phase of the ticks.
 *
 * <p>The leader's limits can hold a cut until its proof. A cut that has become due meanwhile is sealed as soon as they release it,
 * in the phase {@code REALIGNING}. So a slow leader gets one cut at a time.
 *
 * <table>
 *   <caption>Phases</caption>
 *   <tr><th>phase<th>a tick<th>at its deadline
 *   <tr><td>{@code REGULAR}<td>seals<td>
 *   <tr><td>{@code AWAITING_RECORDS}<td>seals<td>{@code BEFORE_FIRST_CUT} if the log has grown
 *   <tr><td>{@code BEFORE_LAST_CUT}<td>seals<td>seals; {@code BEFORE_FIRST_CUT}
 *   <tr><td>{@code BEFORE_FIRST_CUT}<td>is skipped<td>seals; {@code AWAITING_PLAN}, or {@code REGULAR} if the cut is empty
 *   <tr><td>{@code AWAITING_PLAN}<td>is skipped<td>after a round's plan, seals; {@code REALIGNING}. Otherwise seals if a tick was skipped; {@code REGULAR}
 *   <tr><td>{@code REALIGNING}<td>is deferred if it is too soon after the last cut, and otherwise seals; {@code REGULAR}<td>seals
 * </table>
 */
final class CutSchedule {
    /** What is due between two ticks. */
    enum DueCut {
        NONE,
        /** A cut that the ranking's other sites seal at about the same time. */
        EXTRA,
        /** A cut in place of a skipped tick, or for the reply to the first round. */
        DEFERRED
    }

    private enum Phase {
        REGULAR,
        /** The ranking covers no record yet. */
        AWAITING_RECORDS,
        /** A period ends. Its last events must not wait for the first proof of the next. */
        BEFORE_LAST_CUT,
        BEFORE_FIRST_CUT,
        /** A second cut would send other keys, and evict some of those that the leader's first round asks for. */
        AWAITING_PLAN,
        /** Young counts need a round for most cuts, and a cut that followed too soon would replace the last before its proof. */
        REALIGNING
    }

    static final long FIRST_CUT_DELAY_MS = 350;
    /** A report and a round at 300 ms, with their commits. */
    private static final long MIN_INTERVAL_MS = 850;
    /** The same for the first cuts after a start's round or a release, whose reports have many new keys. Only a shorter interval reaches the ticks' phase. */
    private static final long MIN_FIRST_INTERVAL_MS = 1050;

    private static final int FIRST_INTERVAL_COUNT = 2;

    /** A first cut that omits keys waits this long for its plan. Its site is stale by then. */
    private static final long MAX_PLAN_WAIT_MS = 3000;

    private static final long POLL_INTERVAL_MS = 50;
    /** A period's last cut is this long before its end. A tick that is up to twice as early serves as that cut. */
    private static final long LAST_CUT_LEAD_MS = 30;
    /** The site's wall clock leads its bound on the leader's by the link's delay. Any further lead is a wrong clock. */
    private static final long MAX_CLOCK_LEAD_MS = 200;

    private final LongSupplier logWatermark;
    private Phase phase = Phase.REGULAR;
    private long deadlineMs = Long.MAX_VALUE;
    private long sealedWatermark;
    private long sealedProgress;
    /** True if the counts have grown between the last two cuts. */
    private boolean isActive;

    private boolean isNewPeriod;
    private boolean hasSkippedTick;
    private boolean isCutRequired;
    private boolean isCutOverdue;
    private boolean hasLimits;
    private boolean hasRound;
    private int deferredCutCount;
    private long sealedAtMs;

    CutSchedule(LongSupplier logWatermark) {
        this.logWatermark = logWatermark;
    }

    /** Call if the site has adopted the ranking at {@code nowMs}. */
    void handleCreated(long nowMs) {
        setPhase(Phase.BEFORE_FIRST_CUT, nowMs + FIRST_CUT_DELAY_MS);
    }

    long getNextDeadlineMs() {
        return deadlineMs;
    }

    /** Returns true from a period's first cut until its first plan. The site's limits are still those of the old period. */
    boolean hasOutdatedLimits() {
        return isNewPeriod && phase == Phase.AWAITING_PLAN;
    }

    /** Returns true if the ranking seals a cut for {@code tick}, which is on the leader's schedule. */
    boolean handleTick(Tick tick, Window window, long nowMs) {
        pollLog(nowMs);
        if (phase == Phase.BEFORE_FIRST_CUT || phase == Phase.AWAITING_PLAN) {
            hasSkippedTick = true;
            return false;
        } else if (phase == Phase.REALIGNING && nowMs < getEarliestCutMs()) {
            deadlineMs = getEarliestCutMs();
            return false;
        } else if (phase == Phase.REALIGNING) {
            setPhase(Phase.REGULAR, Long.MAX_VALUE);
        }
        if (window instanceof Window.Calendar && isActive && tick.doClocksAgree()) {
            long leadMs = Math.max(0, Math.min(MAX_CLOCK_LEAD_MS, tick.clockDifferenceMs()));
            long remainingMs = window.getPaneEndMs(tick.epochMs()) - tick.epochMs() - leadMs;
            if (remainingMs <= 2 * LAST_CUT_LEAD_MS) {
                startPeriod(nowMs + remainingMs);
            } else if (remainingMs <= tick.lengthMs() + 2 * LAST_CUT_LEAD_MS) {
                setPhase(Phase.BEFORE_LAST_CUT, nowMs + remainingMs - LAST_CUT_LEAD_MS);
            }
        }
        return true;
    }

    /** Advances the phase if its deadline has passed. */
    DueCut takeDueCut(int tickMs, long nowMs) {

        if (nowMs < deadlineMs) {
            return DueCut.NONE;
        }
        switch (phase) {
            case BEFORE_LAST_CUT -> {
                startPeriod(deadlineMs + LAST_CUT_LEAD_MS);
                return DueCut.EXTRA;
            }
            case BEFORE_FIRST_CUT -> {
                isCutRequired = true;
                hasSkippedTick = false;
                hasLimits = false;
                hasRound = false;
                deferredCutCount = 0;
                setPhase(Phase.AWAITING_PLAN, nowMs + tickMs);
                return DueCut.EXTRA;
            }
            case AWAITING_PLAN -> {
                isNewPeriod = false;
                setPhase(hasRound ? Phase.REALIGNING : Phase.REGULAR, Long.MAX_VALUE);
                // A second cut of the same records would make the site seem idle.
                isCutRequired = hasSkippedTick || (hasRound && hasLogGrown());
                return isCutRequired ? DueCut.DEFERRED : DueCut.NONE;
            }
            case REALIGNING -> {
                deadlineMs = Long.MAX_VALUE;
                deferredCutCount++;
                return DueCut.EXTRA;
            }
            default -> {
                pollLog(nowMs);
                return DueCut.NONE;
            }
        }
    }

    void handleSealed(Coverage coverage, long nowMs) {
        isActive = coverage.progress() != sealedProgress;
        sealedProgress = coverage.progress();
        sealedWatermark = coverage.watermark();
        sealedAtMs = nowMs;
        isCutOverdue = false;
        isCutRequired = false;
        if (phase == Phase.REGULAR || (phase == Phase.AWAITING_PLAN && coverage.total() == 0)) {
            boolean hasRecords = coverage.watermark() >= coverage.first();
            isNewPeriod = false;
            setPhase(
                    hasRecords ? Phase.REGULAR : Phase.AWAITING_RECORDS,
                    hasRecords ? Long.MAX_VALUE : nowMs + POLL_INTERVAL_MS);
        }
    }

    /**
     * Call if a certificate without a planned border omits keys. A second such cut would prove nothing either, and its new keys would
     * fill the link and the leader just when the plan is late.
     */
    void handleUnplannedBacklog() {
        if (phase == Phase.AWAITING_PLAN && !hasLimits) {
            deadlineMs = sealedAtMs + MAX_PLAN_WAIT_MS;
        }
    }

    /**
     * Returns true if no limits may hold the due cut: it is a start's first, answers its first plan, or has been released. A slow site
     * could otherwise adopt each release together with the next hold.
     */
    boolean isCutRequired() {
        return isCutRequired;
    }

    /** Call if a cut was due, and the site's limits hold the last one. */
    void handleHeld() {
        isCutOverdue = true;
    }

    /** Call when a plan with new limits has arrived. */
    void handleLimits(boolean holdsCut, boolean isUrgent, long nowMs) {
        if (isCutOverdue && !holdsCut && (phase == Phase.REGULAR || phase == Phase.REALIGNING)) {
            isCutRequired = true;
            deferredCutCount = 0;
            setPhase(Phase.REALIGNING, nowMs);
        } else if (phase == Phase.AWAITING_PLAN) {
            hasLimits = true;
            hasRound = isUrgent;
            deadlineMs = nowMs;
        }
    }

    private long getEarliestCutMs() {
        return sealedAtMs + (deferredCutCount < FIRST_INTERVAL_COUNT ? MIN_FIRST_INTERVAL_MS : MIN_INTERVAL_MS);
    }

    private boolean hasLogGrown() {
        return logWatermark.getAsLong() > sealedWatermark;
    }

    private void startPeriod(long startMs) {
        isNewPeriod = true;
        setPhase(Phase.BEFORE_FIRST_CUT, startMs + FIRST_CUT_DELAY_MS);
    }

    private void pollLog(long nowMs) {
        if (phase == Phase.AWAITING_RECORDS) {
            boolean hasGrown = hasLogGrown();
            setPhase(
                    hasGrown ? Phase.BEFORE_FIRST_CUT : phase,
                    nowMs + (hasGrown ? FIRST_CUT_DELAY_MS - POLL_INTERVAL_MS : POLL_INTERVAL_MS));
        }
    }

    private void setPhase(Phase newPhase, long newDeadlineMs) {
        phase = newPhase;
        deadlineMs = newDeadlineMs;
    }
}
