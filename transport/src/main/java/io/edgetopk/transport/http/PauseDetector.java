package io.edgetopk.transport.http;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;

/** Detects that this process has not run for seconds, during which requests may have waited in its sockets. Thread-safe. */
final class PauseDetector {
    static final PauseDetector PROCESS = new PauseDetector();

    static final long MIN_PAUSE_NANOS = TimeUnit.SECONDS.toNanos(2);

    /** The time that the process takes to read the requests that have waited. */
    static final long BACKLOG_NANOS = TimeUnit.SECONDS.toNanos(5);

    private static final long TICK_INTERVAL_MS = 250;

    private final AtomicBoolean isStarted = new AtomicBoolean();
    private boolean hasTicked;
    private boolean hasPaused;
    private long lastTickNanos;
    private long pauseEndNanos;

    /** Starts a daemon thread, unless it runs already. */
    void start() {
        if (isStarted.compareAndSet(false, true)) {
            var unused = Executors.newSingleThreadScheduledExecutor(new DefaultThreadFactory("pause-detector", true))
                    .scheduleWithFixedDelay(
                            () -> recordTick(System.nanoTime()), 0, TICK_INTERVAL_MS, TimeUnit.MILLISECONDS);
        }
    }

    synchronized void recordTick(long nowNanos) {
        if (isTickOverdue(nowNanos)) {
            hasPaused = true;
            pauseEndNanos = nowNanos;
        }
        hasTicked = true;
        lastTickNanos = nowNanos;
    }

    /** Returns whether a request that was read at {@code readAtNanos} may have waited through a pause, then or since. */
    synchronized boolean mayHaveDelayed(long readAtNanos, long nowNanos) {
        return isTickOverdue(nowNanos) || (hasPaused && readAtNanos - pauseEndNanos < BACKLOG_NANOS);
    }

    private boolean isTickOverdue(long nowNanos) {
        return hasTicked && nowNanos - lastTickNanos >= MIN_PAUSE_NANOS;
    }
}
