package io.edgetopk.coordinator.history;

import io.edgetopk.coordinator.replication.Futures;
import io.edgetopk.coordinator.replication.UnavailableException;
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
}
