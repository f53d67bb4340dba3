package io.edgetopk.simulator.core;

import java.util.random.RandomGenerator;

/** One machine's clocks: a monotonic clock with an arbitrary origin and a rate error, and a steppable wall clock. */
public final class Clock {
    /** Twenty seconds before a full hour, so that calendar windows step in most runs. */
    private static final long START_EPOCH_MS = 1_799_999_980_000L;

    private static final long MAX_ORIGIN_US = 1_000_000 * Scheduler.SECOND_US;
    private static final long SIMILAR_ORIGIN_US = 5 * Scheduler.SECOND_US;

    private final Scheduler scheduler;
    private final long originUs;
    private final double rate;
    private long epochErrorMs;

    /** Draws the origin, and a rate error of at most {@code maxDriftPpm} parts per million in either direction. */
    public Clock(Scheduler scheduler, RandomGenerator random, double maxDriftPpm) {
        this.scheduler = scheduler;
        // Similar origins make a comparison of two machines' clocks look plausible, and distant ones make it absurd.
        this.originUs = random.nextLong(random.nextInt(4) == 0 ? MAX_ORIGIN_US : SIMILAR_ORIGIN_US);
        this.rate = 1 + (2 * random.nextDouble() - 1) * maxDriftPpm * 1e-6;
    }

    public long getMonotonicMs() {
        return (originUs + (long) (scheduler.getNowUs() * rate)) / Scheduler.MILLISECOND_US;
    }

    public long getEpochMs() {
        return toTrueEpochMs(scheduler.getNowUs()) + epochErrorMs;
    }

    /** Returns what a right wall clock shows at the true time {@code timeUs}. */
    public static long toTrueEpochMs(long timeUs) {
        return START_EPOCH_MS + timeUs / Scheduler.MILLISECOND_US;
    }

    /** Returns the wall clock minus the true time. */
    public long getEpochErrorMs() {
        return epochErrorMs;
    }

    /** Moves the wall clock by {@code stepMs}, which can be negative. */
    public void stepEpoch(long stepMs) {
        epochErrorMs += stepMs;
    }

    /** Returns a true time at which the monotonic clock has just reached {@code monotonicMs}, saturating. */
    long toTrueTimeUs(long monotonicMs) {
        return (long) (((double) monotonicMs * Scheduler.MILLISECOND_US - originUs) / rate + 2);
    }
}
