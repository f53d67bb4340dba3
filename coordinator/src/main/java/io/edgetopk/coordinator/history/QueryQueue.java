package io.edgetopk.coordinator.history;

import io.edgetopk.coordinator.replication.Futures;
import io.edgetopk.coordinator.replication.UnavailableException;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.function.LongSupplier;

/** Bounds the number of waiting queries and their waiting time, since their clients may be gone. Thread-safe. */
final class QueryQueue {
    /** Each holds one of the HTTP server's connections. */
    static final int MAX_QUERY_COUNT = 256;

    static final long MAX_WAIT_MS = 5_000;

    private final Semaphore permits = new Semaphore(MAX_QUERY_COUNT);

    /** By subject, the shared queries that have not started. */
    private final Map<Object, CompletableFuture<?>> waitingQueries = new HashMap<>();

    private final Executor executor;
    private final LongSupplier getNowMs;

    QueryQueue(Executor executor, LongSupplier getNowMs) {
        this.executor = executor;
        this.getNowMs = getNowMs;
    }

    /** The result fails with {@link UnavailableException} if {@code query} was not run. */
    <T> CompletableFuture<T> submitQuery(FileTask<T> query) {
        if (!permits.tryAcquire()) {
            return Futures.failAsUnavailable("this replica has " + MAX_QUERY_COUNT + " history queries in progress");
        }
        long deadlineMs = getNowMs.getAsLong() + MAX_WAIT_MS;
        return FileTask.submitTask(
                () -> {
                    try {
                        if (getNowMs.getAsLong() > deadlineMs) {
                            throw new UnavailableException(
                                    "the query waited over " + MAX_WAIT_MS + " ms for other history queries");
                        }
                        return query.run();
                    } finally {
                        permits.release();
                    }
                },
                executor);
    }

    /** Like {@link #submitQuery}, but shares the result of a query with an equal {@code subject} that has not started, and so is as new. */
    @SuppressWarnings("unchecked") // Equal subjects have equal queries.
    synchronized <T> CompletableFuture<T> submitSharedQuery(Object subject, FileTask<T> query) {
        CompletableFuture<T> waiting = (CompletableFuture<T>) waitingQueries.get(subject);
        if (waiting != null) {
            return waiting;
        }
        var shared = new CompletableFuture<T>();
        waitingQueries.put(subject, shared);
        Futures.onCompletion(
                submitQuery(() -> {
                    stopSharing(subject, shared);
                    return query.run();
                }),
                shared::complete,
                error -> {
                    stopSharing(subject, shared);
                    shared.completeExceptionally(error);
                });
        return shared;
    }

    private synchronized void stopSharing(Object subject, CompletableFuture<?> shared) {
        waitingQueries.remove(subject, shared);
    }
}
