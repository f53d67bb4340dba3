package io.edgetopk.coordinator.replication;

import java.util.concurrent.TimeUnit;

/** The clock of this process. It never steps, and it advances while the process is paused. */
public final class MonotonicClock {
    private static final long ORIGIN_NANOS = System.nanoTime();

    private MonotonicClock() {}

    public static long getNowMs() {
        return TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - ORIGIN_NANOS);
    }
}
