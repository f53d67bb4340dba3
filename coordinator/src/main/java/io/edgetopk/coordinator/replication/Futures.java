package io.edgetopk.coordinator.replication;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Operations that {@link CompletableFuture} lacks. */
public final class Futures {
    private static final long RETRY_INTERVAL_MS = 100;
    private static final Logger LOG = LoggerFactory.getLogger(Futures.class);

    private Futures() {}

    /** Calls one of the two callbacks when {@code future} completes, and logs what a callback throws. */
    public static <T> void onCompletion(
            CompletableFuture<T> future, Consumer<? super T> onSuccess, Consumer<Throwable> onFailure) {
        future.handle((value, error) -> {
                    if (error == null) {
                        onSuccess.accept(value);
                    } else {
                        onFailure.accept(unwrapError(error));
                    }
                    return null;
                })
                .exceptionally(error -> {
                    LOG.error("A completion callback failed", error);
                    return null;
                });
    }

    /** Returns a future that fails with {@link UnavailableException} if {@code future} takes over {@code timeoutMs}. */
    public static <T> CompletableFuture<T> limitDuration(
            CompletableFuture<T> future, long timeoutMs, String operation) {
        return future.orTimeout(timeoutMs, TimeUnit.MILLISECONDS)
                .exceptionallyCompose(error -> error instanceof TimeoutException
                        ? failAsUnavailable(operation + " did not complete within " + timeoutMs + " ms")
                        : CompletableFuture.failedFuture(error));
    }

    /** Repeats {@code operation} after each failure, until {@code timeoutMs} has passed. */
    public static <T> CompletableFuture<T> retryOnFailure(Supplier<CompletableFuture<T>> operation, long timeoutMs) {
        long deadlineMs = MonotonicClock.getNowMs() + timeoutMs;
        return operation
                .get()
                .exceptionallyComposeAsync(
                        error -> MonotonicClock.getNowMs() < deadlineMs
                                ? retryOnFailure(operation, deadlineMs - MonotonicClock.getNowMs())
                                : CompletableFuture.failedFuture(error),
                        CompletableFuture.delayedExecutor(RETRY_INTERVAL_MS, TimeUnit.MILLISECONDS));
    }

    public static <T> CompletableFuture<T> failAsUnavailable(String message) {
        return CompletableFuture.failedFuture(new UnavailableException(message));
    }

    public static Throwable unwrapError(Throwable error) {
        return error instanceof CompletionException && error.getCause() != null ? error.getCause() : error;
    }
}
