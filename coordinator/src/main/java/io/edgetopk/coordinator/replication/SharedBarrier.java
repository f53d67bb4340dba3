package io.edgetopk.coordinator.replication;

import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Lets any number of readers share read barriers, with at most one in flight. A reader never joins the barrier in
 * flight, which was submitted before the read arrived and so may precede a write that the read must see.
 */
public final class SharedBarrier<T> {
    private final Supplier<CompletableFuture<T>> runBarrier;
    private final Executor pacer;
    private boolean isInFlight;
    private @Nullable CompletableFuture<T> next;

    /**
     * Creates a barrier with none in flight.
     *
     * @param runBarrier starts one barrier, and returns a future that always completes
     * @param pacer starts a barrier that directly follows another, and may delay it so that more readers share it
     */
    public SharedBarrier(Supplier<CompletableFuture<T>> runBarrier, Executor pacer) {
        this.pacer = pacer;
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
            readers = Objects.requireNonNull(next);
            next = null;
        }
        Futures.onCompletion(
                // An exception from runBarrier fails this barrier only, instead of leaving it in flight permanently.
                CompletableFuture.completedFuture(runBarrier).thenCompose(Supplier::get),
                result -> {
                    if (continueIfReadersWait()) {
                        pacer.execute(this::submitNext);
                    }
                    readers.complete(result);
                },
                error -> {
                    failWaitingReaders(error);
                    readers.completeExceptionally(error);
                });
    }

    private synchronized boolean continueIfReadersWait() {
        isInFlight = next != null;
        return isInFlight;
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
