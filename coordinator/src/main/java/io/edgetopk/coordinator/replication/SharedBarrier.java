package io.edgetopk.coordinator.replication;

import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Lets any number of readers share barrier entries, with at most one in flight. A reader never joins the barrier in
 * flight, which was submitted before the read arrived and so may precede a write that the read must see.
 */
final class SharedBarrier {
    private final Supplier<CompletableFuture<Void>> commitBarrier;
    private boolean isInFlight;
    private @Nullable CompletableFuture<Void> next;

    /** @param commitBarrier returns a future that always completes: normally once the barrier is applied locally */
    SharedBarrier(Supplier<CompletableFuture<Void>> commitBarrier) {
        this.commitBarrier = commitBarrier;
    }

    /** Returns the outcome of a barrier that is submitted after this call began. */
    CompletableFuture<Void> awaitNext() {
        CompletableFuture<Void> result;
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
        CompletableFuture<Void> readers;
        synchronized (this) {
            readers = next;
            next = null;
            if (readers == null) {
                isInFlight = false;
                return;
            }
        }
        Futures.onCompletion(
                commitBarrier.get(),
                ignored -> {
                    submitNext();
                    readers.complete(null);
                },
                error -> {
                    readers.completeExceptionally(error);
                    failWaitingReaders(error);
                });
    }

    /** Readers that arrived during a failed barrier fail with it instead of waiting for a second timeout. */
    private void failWaitingReaders(Throwable error) {
        CompletableFuture<Void> readers;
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
