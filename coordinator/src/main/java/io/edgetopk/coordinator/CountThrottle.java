package io.edgetopk.coordinator;

import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Shares equal count queries that are in progress, and limits the rate of the others. Thread-safe. */
final class CountThrottle<Q, R> {
    /** Two queries a second cost a site about as many bytes as the reports of six rankings. */
    static final long INTERVAL_MS = 500;

    /** Enough for an operator to open the keys of one screen. */
    static final int BURST_COUNT = 20;

    private final Function<Q, CompletableFuture<R>> runQuery;
    private final Map<Q, CompletableFuture<R>> startedQueries = new HashMap<>();

    /** When the accepted queries would have ended at one for each interval. */
    private long busyUntilMs;

    CountThrottle(Function<Q, CompletableFuture<R>> runQuery) {
        this.runQuery = runQuery;
    }

    /** Returns empty if the query exceeds the rate. */
    synchronized Optional<CompletableFuture<R>> submitQuery(Q query, long nowMs) {
        startedQueries.values().removeIf(CompletableFuture::isDone);
        if (!startedQueries.containsKey(query) && busyUntilMs - nowMs <= (BURST_COUNT - 1) * INTERVAL_MS) {
            busyUntilMs = Math.max(busyUntilMs, nowMs) + INTERVAL_MS;
            startedQueries.put(query, runQuery.apply(query));
        }
        return Optional.ofNullable(startedQueries.get(query));
    }
}
