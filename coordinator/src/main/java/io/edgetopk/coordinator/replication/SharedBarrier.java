package io.edgetopk.coordinator.replication;

import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Lets any number of readers share read barriers, with at most one in flight. A reader never joins the barrier in
 * flight, which was submitted before the read arrived and so may precede a write that the read must see.
 */
public final class SharedBarrier<T> {
    private final Supplier<CompletableFuture<T>> runBarrier;
    private boolean isInFlight;
    private @Nullable CompletableFuture<T> next;

    /** @param runBarrier starts one barrier, and returns a future that always completes */
    public SharedBarrier(Supplier<CompletableFuture<T>> runBarrier) {
        this.runBarrier = runBarrier;
    }

    /** Returns the outcome of a barrier that is submitted after this call began. */
    public CompletableFuture<T> awaitNext() {
        CompletableFuture<T> result;
        synchronized (this) {
            if (next == null) {
                next = new CompletableFuture<>();
            }
            result = next;
            if (isInFlight) {
                return result;
            }
            isInFlight = true;
        }
        submitNext();
        return result;
    }

    private void submitNext() {
        CompletableFuture<T> readers;
        synchronized (this) {
            readers = next;
            next = null;
            if (readers == null) {
                isInFlight = false;
                return;
            }
        }
        Futures.onCompletion(
                runBarrier.get(),
                result -> {
                    submitNext();
                    readers.complete(result);
                },
                error -> {
                    readers.completeExceptionally(error);
                    failWaitingReaders(error);
                });
    }

    /** Readers that arrived during a failed barrier fail with it instead of waiting for a second timeout. */
    private void failWaitingReaders(Throwable error) {
        CompletableFuture<T> readers;
        synchronized (this) {
            readers = next;
            next = null;
            isInFlight = false;
        }
        if (readers != null) {
            readers.completeExceptionally(error);
        }
    }
}
