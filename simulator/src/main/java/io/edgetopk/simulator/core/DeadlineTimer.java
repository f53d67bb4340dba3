package io.edgetopk.simulator.core;

/** The single timer that a driver re-arms after each call into a protocol class. It also detects busy loops. */
public final class DeadlineTimer {
    private static final long NEVER = Long.MAX_VALUE;
    private static final int MAX_EXPIRIES_PER_INSTANT = 1_000;

    private final SimulatedProcess process;
    private final Runnable expiryHandler;
    private long deadlineMs = NEVER;
    private long wakeupUs = NEVER;
    private long lastExpiryUs = -1;
    private int expiriesAtInstant;

    public DeadlineTimer(SimulatedProcess process, Runnable expiryHandler) {
        this.process = process;
        this.expiryHandler = expiryHandler;
    }

    /** Replaces the deadline, a reading of the process's monotonic clock. */
    public void arm(long newDeadlineMs) {
        deadlineMs = newDeadlineMs;
        long timeUs = process.getClock().toTrueTimeUs(newDeadlineMs);
        // A later deadline reuses the pending wakeup, which keeps the event queue short.
        if (timeUs < wakeupUs) {
            wakeupUs = timeUs;
            process.getScheduler().scheduleAt(timeUs, () -> process.execute(() -> handleWakeup(timeUs)));
        }
    }

    private void handleWakeup(long timeUs) {
        if (timeUs != wakeupUs) {
            return;
        }
        wakeupUs = NEVER;
        if (process.getClock().getMonotonicMs() < deadlineMs) {
            arm(deadlineMs);
            return;
        }
        long nowUs = process.getScheduler().getNowUs();
        expiriesAtInstant = nowUs == lastExpiryUs ? expiriesAtInstant + 1 : 0;
        lastExpiryUs = nowUs;
        if (expiriesAtInstant > MAX_EXPIRIES_PER_INSTANT) {
            throw new IllegalStateException("busy loop: deadlineMs=" + deadlineMs + " is still due after "
                    + expiriesAtInstant + " calls of handleTimer");
        }
        deadlineMs = NEVER;
        expiryHandler.run();
    }
}
