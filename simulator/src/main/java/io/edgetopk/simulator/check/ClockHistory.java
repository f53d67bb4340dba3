package io.edgetopk.simulator.check;

import io.edgetopk.protocol.ranking.Window;
import io.edgetopk.simulator.core.Clock;
import io.edgetopk.simulator.core.Scheduler;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * The errors that the wall clocks have had, and what they excuse. Each allowance applies to one site, and is zero unless
 * the product cannot do better: it sees only the difference between a site's clock and the leader's.
 */
public final class ClockHistory {
    /** The leader's next log entry, its schedule, and the site's next tick. */
    public static final long CORRECTION_TIMEOUT_US = 4 * Scheduler.SECOND_US;

    /** The drift of the monotonic clocks over one session, and the rounding of the leader's wall clock. */
    private static final long MAX_DRIFT_MS = 150;

    /** Two wall clocks agree if they differ by at most this. */
    private static final long TOLERANCE_MS = 2000;

    /** A site reads the leader's clock late by up to this, while its link is healthy. */
    private static final long MAX_READING_DELAY_MS = 300;

    private final Scheduler scheduler;
    private final Map<String, Long> coordinatorErrorsMs = new HashMap<>();
    private final NavigableSet<Long> pastCoordinatorErrorsMs = new TreeSet<>(List.of(0L));

    /** Not a {@code HashMap}, whose {@code computeIfAbsent} can resize it during an iteration even if the key is present. */
    private final Map<String, SiteClock> siteClocks = new TreeMap<>();

    private long lastStepUs = Long.MIN_VALUE;

    private static final class SiteClock {
        final NavigableSet<Long> pastErrorsMs = new TreeSet<>(List.of(0L));
        long errorMs;

        /** Positive from a batch with a wrong time until the clocks agree again: how far ahead a time may be. */
        long unconfirmedLeadMs;

        /** No earlier than the time of the last batch, if no leader had confirmed the clock that gave it. */
        long lastUnconfirmedMs = Long.MIN_VALUE;

        /** True from the end of a process whose last batch was unconfirmed until a later process agrees with a leader. */
        boolean hasUnjudgedTimes;

        /** The longest time that the latest process has taken to read the schedule that opens a session. */
        long processResumeDelayMs;

        /** The same, of all processes that ran while their clock or a coordinator's was wrong. */
        long maxResumeDelayMs;

        /** When the latest process first agreed with a leader. */
        long agreedAtUs = Long.MAX_VALUE;

        /** No event with a wrong time has a later time, given or true. */
        long mistimedUntilMs = Long.MIN_VALUE;
    }

    public ClockHistory(Scheduler scheduler) {
        this.scheduler = scheduler;
    }

    public void recordCoordinatorError(String coordinatorId, long errorMs) {
        coordinatorErrorsMs.put(coordinatorId, errorMs);
        pastCoordinatorErrorsMs.add(errorMs);
        siteClocks.values().forEach(this::updateMaxResumeDelay);
        lastStepUs = scheduler.getNowUs();
    }

    public void recordSiteError(String siteId, long errorMs) {
        getClock(siteId).errorMs = errorMs;
        getClock(siteId).pastErrorsMs.add(errorMs);
        updateMaxResumeDelay(getClock(siteId));
        lastStepUs = scheduler.getNowUs();
    }

    public void recordResumeDelay(String siteId, long delayMs) {
        SiteClock clock = getClock(siteId);
        clock.processResumeDelayMs = Math.max(clock.processResumeDelayMs, delayMs);
        updateMaxResumeDelay(clock);
    }

    private void updateMaxResumeDelay(SiteClock clock) {
        if (!areRightNow(clock)
                || lastStepUs > scheduler.getNowUs() - clock.processResumeDelayMs * Scheduler.MILLISECOND_US) {
            clock.maxResumeDelayMs = Math.max(clock.maxResumeDelayMs, clock.processResumeDelayMs);
        }
    }

    private boolean areRightNow(SiteClock clock) {
        return clock.errorMs == 0 && coordinatorErrorsMs.values().stream().allMatch(errorMs -> errorMs == 0);
    }

    /** Returns whether the clocks of a site and of all coordinators have been right since {@code timeUs}. */
    public boolean areRightSince(String siteId, long timeUs) {
        return lastStepUs < timeUs && areRightNow(getClock(siteId));
    }

    /**
     * Checks the time that a site gives to a batch now.
     *
     * @param knowsTrueTime true if the site's process has had a session while the clocks were right
     */
    public void checkBatchTime(String siteId, long timeMs, boolean hasSession, boolean knowsTrueTime) {
        long errorMs = timeMs - getTrueEpochMs();
        long hiddenErrorMs = getMaxHiddenErrorMs(siteId);
        if (knowsTrueTime && Math.abs(errorMs) > hiddenErrorMs && !mayMatchLateSchedule(siteId, errorMs)) {
            throw new PromiseViolation("P2 time: site=" + siteId + " gives events a time that is wrong by " + errorMs
                    + " ms, from a clock that the leader's contradicts");
        }
        SiteClock clock = getClock(siteId);
        if (isMistimed(errorMs) || isMistimed(hiddenErrorMs)) {
            clock.unconfirmedLeadMs = Math.max(clock.unconfirmedLeadMs, Math.max(errorMs, hiddenErrorMs));
        }
        if (clock.unconfirmedLeadMs > 0) {
            clock.mistimedUntilMs = Math.max(clock.mistimedUntilMs, getTrueEpochMs() + clock.unconfirmedLeadMs);
        }
        boolean isConfirmed =
                hasSession && !mayDisagree(siteId) && lastStepUs < scheduler.getNowUs() - CORRECTION_TIMEOUT_US;
        if (isConfirmed) {
            clock.unconfirmedLeadMs = 0;
        }
        clock.lastUnconfirmedMs = isConfirmed || knowsTrueTime ? Long.MIN_VALUE : timeMs + TOLERANCE_MS;
    }

    public void recordProcessStart(String siteId) {
        getClock(siteId).processResumeDelayMs = 0;
        getClock(siteId).agreedAtUs = Long.MAX_VALUE;
        getClock(siteId).hasUnjudgedTimes |= getClock(siteId).lastUnconfirmedMs != Long.MIN_VALUE;
    }

    /** The unconfirmed times of an ended process count as wrong, and their true times can be as late as {@code latestTimeMs}. */
    public void recordAgreement(String siteId, long latestTimeMs) {
        SiteClock clock = getClock(siteId);
        clock.agreedAtUs = Math.min(clock.agreedAtUs, scheduler.getNowUs());
        if (clock.hasUnjudgedTimes) {
            long agreedMs = Math.min(latestTimeMs, getTrueEpochMs() + getMaxHiddenErrorMs(siteId));
            clock.mistimedUntilMs = Math.max(clock.mistimedUntilMs, Math.max(clock.lastUnconfirmedMs, agreedMs));
            clock.hasUnjudgedTimes = false;
            clock.lastUnconfirmedMs = Long.MIN_VALUE;
        }
    }

    /** Returns whether the site's latest process had agreed with a leader, and so judged all earlier times, before {@code timeUs}. */
    boolean hasJudgedTimesBefore(String siteId, long timeUs) {
        return getClock(siteId).agreedAtUs < timeUs;
    }

    /** Records that a site has stopped for good. No leader can confirm the times of its last batches any more. */
    public void recordRemoval(String siteId) {
        SiteClock clock = getClock(siteId);
        clock.mistimedUntilMs = Math.max(clock.mistimedUntilMs, clock.lastUnconfirmedMs);
    }

    /** The true times of a removed site's unconfirmed batches can be as late as {@code timeMs}, the receiver's time of the merge. */
    public void recordMerge(String siteId, long timeMs) {
        SiteClock clock = getClock(siteId);
        if (clock.lastUnconfirmedMs != Long.MIN_VALUE) {
            clock.mistimedUntilMs = Math.max(clock.mistimedUntilMs, timeMs);
        }
    }

    /** A receiver that drops a merge keeps the range of its mistimed events, which it has joined with its own. */
    public void recordDroppedMerge(String sourceId, String receiverId) {
        SiteClock receiver = getClock(receiverId);
        receiver.mistimedUntilMs = Math.max(receiver.mistimedUntilMs, getClock(sourceId).mistimedUntilMs);
    }

    /** Returns whether clocks excuse a stale flag in {@code window} on a site, which counts the logs of {@code logSiteIds}. */
    boolean excusesStaleFlag(String siteId, Collection<String> logSiteIds, Window window, long windowStartMs) {
        long epochMs = getTrueEpochMs() - getMaxHiddenErrorMs(siteId);
        long earliestStartMs = getEarliestStartMs(siteId, window);
        boolean hasMistimedEvents = logSiteIds.stream().anyMatch(id -> getClock(id).mistimedUntilMs >= earliestStartMs);
        return !window.isAllTime()
                && (mayDisagree(siteId) || hasMistimedEvents || startsAheadAt(epochMs, window, windowStartMs));
    }

    /** Returns whether a coordinator's clock may have led the times of the site's events, which are from its own clock or a schedule. */
    boolean mayLeaderHaveBeenAhead(String siteId) {
        SiteClock clock = getClock(siteId);
        long minErrorMs =
                Math.min(clock.pastErrorsMs.first(), pastCoordinatorErrorsMs.first() - clock.maxResumeDelayMs);
        return pastCoordinatorErrorsMs.last() - minErrorMs > TOLERANCE_MS - MAX_DRIFT_MS;
    }

    /** Returns the earliest start of {@code window} that the site's current stale flag can refer to. */
    long getEarliestStartMs(String siteId, Window window) {
        return window.getStartMs(getTrueEpochMs() - getMaxHiddenErrorMs(siteId) - 2 * TOLERANCE_MS);
    }

    /** Returns whether wrong clocks have moved {@code windowStartMs} past the start that the true time gives. */
    boolean startsAhead(Window window, long windowStartMs) {
        return startsAheadAt(getTrueEpochMs(), window, windowStartMs);
    }

    private boolean startsAheadAt(long epochMs, Window window, long windowStartMs) {
        return getMaxLeadMs() > TOLERANCE_MS && windowStartMs > window.getStartMs(epochMs);
    }

    /** Returns whether a time with this error can differ by more than the tolerance from one with the opposite error. */
    public static boolean isMistimed(long errorMs) {
        return Math.abs(errorMs) > TOLERANCE_MS / 2;
    }

    /** Returns the largest error of a site's clock or a coordinator's that the other may have confirmed. */
    long getMaxHiddenErrorMs(String siteId) {
        long maxErrorMs = 0;
        long maxDifferenceMs = TOLERANCE_MS + MAX_READING_DELAY_MS;
        for (long siteErrorMs : getClock(siteId).pastErrorsMs) {
            for (long otherMs : pastCoordinatorErrorsMs.subSet(
                    siteErrorMs - maxDifferenceMs, true, siteErrorMs + maxDifferenceMs, true)) {
                maxErrorMs = Math.max(maxErrorMs, Math.max(Math.abs(siteErrorMs), Math.abs(otherMs)));
            }
            // A late schedule makes a leader's clock that is further ahead seem to agree.
            Long aheadMs = pastCoordinatorErrorsMs.higher(siteErrorMs + maxDifferenceMs);
            if (aheadMs != null && aheadMs <= siteErrorMs + TOLERANCE_MS + getClock(siteId).maxResumeDelayMs) {
                maxErrorMs = Math.max(maxErrorMs, siteErrorMs + TOLERANCE_MS);
            }
        }
        return maxErrorMs + MAX_DRIFT_MS;
    }

    /**
     * Returns how wrong an event's time may be without a flag. A process whose clock disagrees with the leader's takes the
     * time from a schedule, so it lags by that schedule's delay, which it flags only beyond the tolerance.
     */
    long getMaxUnflaggedTimeErrorMs(String siteId) {
        SiteClock clock = getClock(siteId);
        boolean hasBeenWrong = clock.pastErrorsMs.size() > 1;
        return Math.max(getMaxHiddenErrorMs(siteId), hasBeenWrong ? Math.min(clock.maxResumeDelayMs, TOLERANCE_MS) : 0);
    }

    /**
     * Returns how far a window can have moved ahead: only as far as both a site's clock and a leader's have been. A lost
     * site's window follows those of the others.
     */
    long getMaxLeadMs() {
        return MAX_DRIFT_MS
                + siteClocks.entrySet().stream()
                        .mapToLong(site -> Math.max(
                                getMaxHiddenErrorMs(site.getKey()) - MAX_DRIFT_MS,
                                Math.min(site.getValue().pastErrorsMs.last(), pastCoordinatorErrorsMs.last())))
                        .max()
                        .orElse(0);
    }

    /** Like {@link #getMaxLeadMs}, for a site that is not stale. */
    long getMaxUnflaggedLeadMs(String siteId) {
        return Math.min(getMaxHiddenErrorMs(siteId) + TOLERANCE_MS, getMaxLeadMs());
    }

    /**
     * A clock that has stepped back agrees with a schedule that is read as much too late. The site then takes the
     * clock's time, so only the stale flag is required of it.
     */
    private boolean mayMatchLateSchedule(String siteId, long errorMs) {
        SiteClock clock = getClock(siteId);
        return errorMs < 0
                && -errorMs <= clock.maxResumeDelayMs + TOLERANCE_MS
                && !clock.pastErrorsMs
                        .subSet(errorMs - MAX_DRIFT_MS, errorMs + MAX_DRIFT_MS)
                        .isEmpty();
    }

    private boolean mayDisagree(String siteId) {
        long errorMs = getClock(siteId).errorMs;
        return coordinatorErrorsMs.values().stream()
                .anyMatch(otherMs -> Math.abs(errorMs - otherMs) > TOLERANCE_MS - MAX_READING_DELAY_MS);
    }

    private long getTrueEpochMs() {
        return Clock.toTrueEpochMs(scheduler.getNowUs());
    }

    private SiteClock getClock(String siteId) {
        return siteClocks.computeIfAbsent(siteId, id -> new SiteClock());
    }
}
