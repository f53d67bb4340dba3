package io.edgetopk.workload.load;

import java.util.concurrent.TimeUnit;

/** Milliseconds since the epoch that never step: the wall clock is read once, and the monotonic clock after that. */
public final class RunClock {
    private static final long START_EPOCH_MS = System.currentTimeMillis();
    private static final long START_NS = System.nanoTime();

    private RunClock() {}

    public static long getTimeMs() {
        return START_EPOCH_MS + TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - START_NS);
    }
}
