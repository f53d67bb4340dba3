package io.edgetopk.protocol.coordinator.leader;

import io.edgetopk.protocol.coordinator.Stamp;
import io.edgetopk.protocol.coordinator.TickSettings;
import io.edgetopk.protocol.coordinator.state.Publication;
import io.edgetopk.protocol.message.Message.Schedule;

/**
 * When the sites seal their cuts, on the leader's clock.
 *
 * <p>The tick is the longest with which a leader's failure delays no event beyond 2 s. An event that just misses a cut waits
 * one tick, and its report is lost with the leader. The election, the report's way and its repetition follow, and their commits.
 * That also leaves time for two resolution rounds without a failure. The tick is never shorter than a commit, because an
 * overloaded leader would then fall further behind with each tick.
 */
final class TickSchedule {

    /** A shorter tick would exceed one message a second. */
    private static final int MIN_TICK_MS = 1000;

    /** A longer tick leaves no time for an election. */
    private static final int MAX_TICK_MS = 1250;

    /** Steps are coarse, because each change costs one message a site. */
    private static final int TICK_STEP_MS = 250;

    /** Half of the silence after which a session ends. */
    private static final int MAX_OVERLOADED_TICK_MS = 5000;

    private static final int MIN_MARGIN_MS = 150;

    /** The margin allows for this many commits, at the time that they take now. */
    private static final double COMMITS_PER_PROOF = 2;

    private static final double COMMIT_SMOOTHING = 0.2;

    /** The tick grows only with this much margin, because each change costs one message a site. */
    private static final int HYSTERESIS_MS = 50;

    /** From the end of the election timeout until the new leader can commit. */
    private static final int VOTING_MS = 100;

    /** The report's way to the failed leader, and one round trip to its successor. */
    private static final double ROUND_TRIPS_PER_FAILOVER = 1.5;

    /** The longest round trip that lets the tick grow to its maximum, at the default election timeout. */
    static final int MAX_TICK_ROUND_TRIP_MS = 100;

    /** The tick grows only after it has been too short for this many ticks in a row. */
    private static final int GROWTH_DELAY_TICKS = 15;

    /** Publication waits for no longer a round trip than this. Later reports are published when they arrive. */
    private static final long MAX_AWAITED_ROUND_TRIP_MS = 300;

    private static final long REPORT_GRACE_MS = 100;

    /** Updates that nothing waits for are collected for at least this long. */
    private static final long MIN_LATE_DELAY_MS = 30;

    /** A smaller change of the wall clock against the monotonic one is not worth a message to each site. */
    private static final long EPOCH_TOLERANCE_MS = 100;

    private final TickSettings settings;
    private long epochOffsetMs;
    private long currentTickMs;
    private int tickMs = MIN_TICK_MS;
    private int shortTickCount;
    private double commitMs;

    private long lastCommitMs;

    /** The shorter of the last two commits. A single slow one is a stall, which a longer tick would only prolong. */
    private long sustainedCommitMs;

    private long roundTripMs = MAX_AWAITED_ROUND_TRIP_MS;

    TickSchedule(TickSettings settings, long nowMs) {
        this.settings = settings;
        currentTickMs = nowMs;
    }

    int getTickMs() {
        return tickMs;
    }

    long getCurrentTickMs() {
        return currentTickMs;
    }

    long getNextTickMs() {
        return currentTickMs + tickMs;
    }

    /** Returns how long after a tick, or after the start of a round, the leader stops waiting for reports. */
    long getReportTimeoutMs() {
        return Math.min(roundTripMs, MAX_AWAITED_ROUND_TRIP_MS) + REPORT_GRACE_MS;
    }

    /** Starts the latest tick that is due. */
    void advance(long nowMs) {
        currentTickMs += (nowMs - currentTickMs) / tickMs * tickMs;
    }

    /** Sets the length of the tick that has just started from the longest round trip of any site. */
    void adaptTo(long longestRoundTripMs) {
        roundTripMs = longestRoundTripMs;
        double marginMs = Math.max(MIN_MARGIN_MS, COMMITS_PER_PROOF * commitMs);
        double availableMs = Publication.MAX_FRESH_AGE_MS
                - marginMs
                - settings.electionTimeoutMs()
                - VOTING_MS
                - ROUND_TRIPS_PER_FAILOVER * roundTripMs;
        availableMs = settings.usesLongTick() ? Double.POSITIVE_INFINITY : availableMs;
        int minTickMs = getMinTickMs();
        tickMs = Math.max(tickMs, minTickMs);
        while (tickMs > minTickMs && tickMs > Math.min(availableMs, MAX_TICK_MS)) {
            tickMs -= TICK_STEP_MS;
        }
        shortTickCount = canGrowWithin(availableMs) ? shortTickCount + 1 : 0;
        while (shortTickCount >= GROWTH_DELAY_TICKS && canGrowWithin(availableMs)) {
            tickMs += TICK_STEP_MS;
        }
    }

    /** Replaces {@link #adaptTo} while no site has a round trip. A new session takes four ticks to measure one. */
    void shortenOverloadedTick() {
        if (tickMs > MAX_TICK_MS) {
            tickMs = Math.min(tickMs, getMinTickMs());
        }
    }

    /** Records how long a batch took from its proposal until it was verified. */
    void addCommitSample(long durationMs) {
        commitMs += COMMIT_SMOOTHING * (durationMs - commitMs);
        sustainedCommitMs = Math.min(lastCommitMs, durationMs);
        lastCommitMs = durationMs;
    }

    Schedule createMessage(long maxRewindMs, long nowMs) {
        return new Schedule(nowMs, getNextTickMs(), tickMs, maxRewindMs, epochOffsetMs);
    }

    boolean hasChangedSince(Schedule sent) {
        return sent.tickMs() != tickMs || Math.abs(sent.epochOffsetMs() - epochOffsetMs) > EPOCH_TOLERANCE_MS;
    }

    /** Takes the leader's wall clock from one of its own log entries. */
    void handleStamp(Stamp stamp) {
        epochOffsetMs = stamp.epochMs() - stamp.monotonicMs();
    }

    /** Returns how long to collect updates that nothing waits for: so long that their commits take half of the time at most. */
    long getLateDelayMs() {
        return Math.max(MIN_LATE_DELAY_MS, Math.min((long) commitMs, getReportTimeoutMs()));
    }

    private int getMinTickMs() {
        return (int) Math.max(
                MIN_TICK_MS, Math.min(MAX_OVERLOADED_TICK_MS, (sustainedCommitMs / TICK_STEP_MS + 1) * TICK_STEP_MS));
    }

    private boolean canGrowWithin(double availableMs) {
        return tickMs < MAX_TICK_MS && tickMs + TICK_STEP_MS + HYSTERESIS_MS <= availableMs;
    }
}
