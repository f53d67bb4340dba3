package io.edgetopk.site;

import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/** Wakes the writer thread when another thread has queued work for it. */
final class WakeupSignal {
    private final Semaphore permits = new Semaphore(0);

    void sendSignal() {
        permits.release();
    }

    /** Returns when a signal was sent since the previous return, or after {@code timeoutMs}. */
    void awaitSignal(long timeoutMs) throws InterruptedException {
        if (permits.tryAcquire(timeoutMs, TimeUnit.MILLISECONDS)) {
            permits.drainPermits();
        }
    }
}
