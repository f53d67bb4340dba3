package io.edgetopk.simulator.cluster;

import static io.edgetopk.simulator.core.Scheduler.MILLISECOND_US;
import static io.edgetopk.simulator.core.Scheduler.SECOND_US;

import io.edgetopk.simulator.core.SimulatedProcess;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** Starts a site's connection attempts to one replica, with the delays of the transport's {@code PersistentLink}. */
final class ReconnectTimer {
    private static final long BASE_DELAY_US = 500 * MILLISECOND_US;
    private static final int FAILURES_BEFORE_SLOW_RETRIES = 20;
    private static final long SLOW_INTERVAL_US = 2 * SECOND_US;
    private static final long MAX_STANDBY_DELAY_US = 75 * SECOND_US;
    private static final int REJECTIONS_BEFORE_BACKOFF = 3;
    private static final int MAX_BACKOFF_EXPONENT = 4;

    /** A link that ends sooner counts as a rejection. */
    private static final long STABLE_LINK_US = SECOND_US;

    private enum State {
        WAITING,
        CONNECTING,
        CONNECTED
    }

    private final SimulatedProcess process;
    private final RandomGenerator random;
    private final Consumer<ReconnectTimer> connector;
    private State state = State.WAITING;
    private long stateSinceUs;
    private long attemptCount;
    private int failureCount;
    private int rejectionCount;
    private boolean isRetryRequested;
    private boolean isStandby;

    /** Schedules the first attempt. {@code connector} makes one, and reports its outcome to the timer. */
    ReconnectTimer(SimulatedProcess process, RandomGenerator random, Consumer<ReconnectTimer> connector) {
        this.process = process;
        this.random = random;
        this.connector = connector;
        scheduleAttempt(BASE_DELAY_US);
    }

    void handleConnected() {
        setState(State.CONNECTED);
        failureCount = 0;
    }

    /** Call when an attempt has failed, or the link has ended. */
    void handleEnd() {
        long elapsedUs = process.getScheduler().getNowUs() - stateSinceUs;
        boolean wasRejected = state == State.CONNECTED && elapsedUs < STABLE_LINK_US;
        boolean repeatsAttempt = state == State.CONNECTING && isRetryRequested && isStandby;
        if (state == State.CONNECTING) {
            failureCount = Math.min(failureCount + 1, FAILURES_BEFORE_SLOW_RETRIES);
        }
        rejectionCount = wasRejected ? rejectionCount + 1 : 0;
        int exponent = Math.min(Math.max(0, rejectionCount - REJECTIONS_BEFORE_BACKOFF), MAX_BACKOFF_EXPONENT);
        long slowDelayUs = failureCount == FAILURES_BEFORE_SLOW_RETRIES ? SLOW_INTERVAL_US - elapsedUs : 0;
        setState(State.WAITING);
        scheduleAttempt(
                isStandby && !wasRejected
                        ? Math.min(BASE_DELAY_US << failureCount, MAX_STANDBY_DELAY_US)
                        : Math.max(BASE_DELAY_US << exponent, slowDelayUs));
        if (repeatsAttempt) {
            retryNow();
        }
    }

    /** Starts an attempt while the link is still open. Its end must not be reported. */
    void replaceLink() {
        startAttempt();
    }

    /** A link is on standby while the site has a leader. */
    void setStandby(boolean newIsStandby) {
        if (isStandby && !newIsStandby) {
            failureCount = 0;
            retryNow();
        }
        isStandby = newIsStandby;
    }

    void retryNow() {
        isRetryRequested = true;
        if (state == State.WAITING && rejectionCount <= REJECTIONS_BEFORE_BACKOFF) {
            startAttempt();
        }
    }

    private void scheduleAttempt(long maxDelayUs) {
        long previousCount = attemptCount;
        process.schedule(random.nextLong(maxDelayUs / 5, maxDelayUs), () -> {
            if (attemptCount == previousCount) {
                startAttempt();
            }
        });
    }

    private void startAttempt() {
        attemptCount++;
        isRetryRequested = false;
        setState(State.CONNECTING);
        connector.accept(this);
    }

    private void setState(State newState) {
        state = newState;
        stateSinceUs = process.getScheduler().getNowUs();
    }
}
