package io.edgetopk.protocol.site;

import io.edgetopk.protocol.message.Message.Schedule;
import io.edgetopk.protocol.ranking.Window;

/** A site's lower bound on the leader's clocks, and the ticks of one session. */
final class LeaderClock {
    /** Wall clocks agree while they differ by no more than this, which is also how old a fresh answer may be. */
    static final long WALL_CLOCK_TOLERANCE_MS = 2000;

    /** A tick that runs at most this late reports its nominal time, which is cheaper and still a lower bound. */
    private static final long TICK_TOLERANCE_MS = 50;

    /**
     * One tick.
     *
     * @param timeMs on the leader's monotonic clock
     * @param epochMs the same time on the leader's wall clock
     * @param clockOffsetMs the site's wall clock minus the leader's, or 0 if they agree
     */
    record Tick(long timeMs, int lengthMs, long epochMs, long clockOffsetMs) {
        /** Events expire only when both wall clocks say so, so that one wrong clock deletes nothing. */
        long getWindowStartMs(Window window) {
            return window.getStartMs(epochMs + Math.min(0, clockOffsetMs));
        }

        /** Returns true if a cut of this tick with that start covers the times that it should. On a full disk the start cannot move. */
        boolean isAligned(Window window, long startMs) {
            return window.isAllTime()
                    || (clockOffsetMs == 0
                            && startMs >= window.getStartMs(epochMs)
                            && startMs <= window.getStartMs(epochMs + WALL_CLOCK_TOLERANCE_MS));
        }
    }

    private final EventClock eventClock;

    /** The leader's monotonic clock minus the site's. */
    private long offsetMs;

    private long nextTickMs;
    private Schedule schedule;

    LeaderClock(Schedule schedule, EventClock eventClock, long nowMs) {
        this.schedule = schedule;
        this.eventClock = eventClock;
        offsetMs = schedule.leaderTimeMs() - nowMs;
        nextTickMs = schedule.nextTickMs();
        compareWallClocks(nowMs); // The site accepts events before its first tick.
    }

    /** A tick that was due before the schedule's first one still takes place. */
    void handleSchedule(Schedule received, long nowMs) {
        offsetMs = Math.max(received.leaderTimeMs() - nowMs, offsetMs - received.maxRewindMs());
        boolean isTickPending = nextTickMs <= received.leaderTimeMs();
        nextTickMs = received.nextTickMs() - (isTickPending ? received.tickMs() : 0);
        schedule = received;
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

    /** Returns a tick outside the schedule, for the first report of the session. */
    Tick createImmediateTick(long nowMs) {
        return createTick(nowMs + offsetMs, nowMs);
    }

    private Tick createTick(long timeMs, long nowMs) {
        return new Tick(timeMs, schedule.tickMs(), timeMs + schedule.epochOffsetMs(), compareWallClocks(nowMs));
    }

    private long compareWallClocks(long nowMs) {
        return eventClock.compareWithLeader(nowMs + offsetMs + schedule.epochOffsetMs(), nowMs);
    }
}
