package io.edgetopk.protocol.site;

import static io.edgetopk.protocol.ClockOffsets.TOLERANCE_MS;

import io.edgetopk.protocol.message.Message.Schedule;
import io.edgetopk.protocol.ranking.Window;

/** A site's lower bound on the leader's clocks, and the ticks of one session. */
final class LeaderClock {

    /** A tick that runs at most this late reports its nominal time, which is cheaper and still a lower bound. */
    private static final long TICK_TOLERANCE_MS = 50;

    /** A delayed first schedule looks like a wrong clock. The leader's next one, a few ticks later, corrects it. */
    private static final long AGREEMENT_TIMEOUT_MS = 15_000;

    /** Whether the site's wall clock has agreed with the leader's since the process started. */
    enum Agreement {
        CONFIRMED,
        PENDING,
        TIMED_OUT
    }

    /**
     * One tick.
     *
     * @param timeMs on the leader's monotonic clock
     * @param epochMs the same time on the leader's wall clock
     * @param clockDifferenceMs the site's wall clock minus its lower bound on the leader's
     */
    record Tick(long timeMs, int lengthMs, long epochMs, long clockDifferenceMs, Agreement agreement) {
        boolean doClocksAgree() {
            return Math.abs(clockDifferenceMs) <= TOLERANCE_MS;
        }
        /** Events expire only when both wall clocks say so, so that one wrong clock deletes nothing. */
        long getWindowStartMs(Window window, long closingDelayMs) {
            // A final answer is permanent, so a period waits until it is known whether its times are confirmed.
            return window instanceof Window.Closing && agreement == Agreement.PENDING
                    ? 0
                    : window.getStartMs(getPassedTimeMs() - closingDelayMs);
        }

        /** Returns {@code cut}, with the flags of the site's clock and senders if it reports a closing period. */
        Cut flagPeriod(Cut cut, Window window, InputProgress input) {
            if (!(window instanceof Window.Closing period) || cut.getCoverage().windowStartMs() != period.startMs()) {
                return cut;
            }
            long maxLagMs = input.getSenders().maxLagMs();
            boolean hasLaggingSender = maxLagMs > 0 && getPassedTimeMs() - maxLagMs < period.getGraceEndMs();
            return new FlaggedPeriodCut(cut, period, agreement != Agreement.CONFIRMED, hasLaggingSender);
        }

        private long getPassedTimeMs() {
            return epochMs + (doClocksAgree() ? 0 : Math.min(0, clockDifferenceMs));
        }

        /** Returns true if a cut of this tick with that start covers the times that it should. On a full disk the start cannot move. */
        boolean isAligned(Window window, long startMs) {
            return window.isAllTime()
                    || (doClocksAgree()
                            && startMs >= window.getStartMs(epochMs)
                            && startMs <= window.getStartMs(epochMs + TOLERANCE_MS));
        }
    }

    private final EventClock eventClock;
    private final long agreementDeadlineMs;

    /** The leader's monotonic clock minus the site's. */
    private long offsetMs;

    private long nextTickMs;
    private Schedule schedule;

    LeaderClock(Schedule schedule, EventClock eventClock, long nowMs) {
        this.schedule = schedule;
        this.eventClock = eventClock;
        agreementDeadlineMs = nowMs + AGREEMENT_TIMEOUT_MS;
        offsetMs = schedule.leaderTimeMs() - nowMs;
        nextTickMs = schedule.nextTickMs();
        compareWallClocks(nowMs); // The site accepts events before its first tick.
    }

    /** A tick that was due before the schedule's first one still takes place. */
    void handleSchedule(Schedule received, long nowMs) {
        offsetMs = Math.max(received.leaderTimeMs() - nowMs, offsetMs - received.maxRewindMs());
        // The previous schedule's wall clock, because a step of the leader's clock contradicts no earlier agreement.
        eventClock.reviewAgreement(nowMs + offsetMs + schedule.epochOffsetMs(), nowMs);
        boolean isTickPending = nextTickMs <= received.leaderTimeMs();
        nextTickMs = received.nextTickMs() - (isTickPending ? received.tickMs() : 0);
        schedule = received;
    }

    /** Returns a lower bound on the leader's monotonic clock. */
    long getLeaderTimeMs(long nowMs) {
        return nowMs + offsetMs;
    }

    int getTickMs() {
        return schedule.tickMs();
    }

    /** Returns when the next tick is due, on the site's clock. */
    long getNextTickMs() {
        return nextTickMs - offsetMs;
    }

    /** Returns the tick that is due, and skips any that were missed. */
    Tick takeDueTick(long nowMs) {
        long lateMs = nowMs - getNextTickMs();
        long timeMs = lateMs <= TICK_TOLERANCE_MS ? nextTickMs : nextTickMs + lateMs;
        nextTickMs += (lateMs / schedule.tickMs() + 1) * schedule.tickMs();
        return createTick(timeMs, nowMs);
    }

    /** Returns a tick outside the schedule. */
    Tick createImmediateTick(long nowMs) {
        return createTick(nowMs + offsetMs, nowMs);
    }

    private Tick createTick(long timeMs, long nowMs) {
        long differenceMs = compareWallClocks(nowMs);
        return new Tick(
                timeMs, schedule.tickMs(), timeMs + schedule.epochOffsetMs(), differenceMs, getAgreement(nowMs));
    }

    private Agreement getAgreement(long nowMs) {
        if (eventClock.hasAgreed()) {
            return Agreement.CONFIRMED;
        }
        return nowMs < agreementDeadlineMs ? Agreement.PENDING : Agreement.TIMED_OUT;
    }

    private long compareWallClocks(long nowMs) {
        return eventClock.compareWithLeader(nowMs + offsetMs + schedule.epochOffsetMs(), nowMs);
    }
}
