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
 * That also leaves time for two resolution rounds without a failure. The tick is never shorter than the time from a report's arrival to its
 * publication, because an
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

    /** The last two values of a measure of the load. A single high one is a stall or a burst, which a longer tick would only prolong. */
    private static final class Samples {
        private long last;
        private long previous;

        void add(long value) {
            previous = last;
            last = value;
        }

        long getMin() {
            return Math.min(previous, last);
        }
    }

    private final TickSettings settings;
    private long epochOffsetMs;
    private long currentTickMs;
    private int tickMs = MIN_TICK_MS;

    private int shortTickCount;
    private double commitMs;

    /** The durations of the last two commits. */
    private final Samples commitsMs = new Samples();

    /** At the start of the last two ticks: how long the frames had waited for the leader. */
    private final Samples queueDelaysMs = new Samples();

    /** In the last two ticks with a commit: the longest time from the arrival of a batch's last report to its publication. */
    private final Samples latenciesMs = new Samples();

    /** That of this tick so far, or -1. */
    private long maxLatencyMs = -1;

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

    /** Starts the latest tick that is due, for a leader that is {@code queueDelayMs} behind with the frames. */
    void advance(long nowMs, long queueDelayMs) {
        queueDelaysMs.add(queueDelayMs);
        if (maxLatencyMs >= 0) {
            latenciesMs.add(maxLatencyMs);
            maxLatencyMs = -1;
        }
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
    void adaptToLoad() {
        int minTickMs = getMinTickMs();
        tickMs = tickMs > MAX_TICK_MS ? minTickMs : Math.max(tickMs, minTickMs);
    }

    /** Records how long a batch took until it was verified: from its proposal, and from the arrival of its last report. */
    void addCommitSample(long durationMs, long latencyMs) {
        commitMs += COMMIT_SMOOTHING * (durationMs - commitMs);
        commitsMs.add(durationMs);
        maxLatencyMs = Math.max(maxLatencyMs, latencyMs);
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
        long loadMs = Math.max(commitsMs.getMin(), Math.max(queueDelaysMs.getMin(), latenciesMs.getMin()));
        return (int)
                Math.max(MIN_TICK_MS, Math.min(MAX_OVERLOADED_TICK_MS, (loadMs / TICK_STEP_MS + 1) * TICK_STEP_MS));
    }

    private boolean canGrowWithin(double availableMs) {
        return tickMs < MAX_TICK_MS && tickMs + TICK_STEP_MS + HYSTERESIS_MS <= availableMs;
    }
}
