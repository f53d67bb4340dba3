package io.edgetopk.coordinator;

import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Bounds the changes of rankings that await their adoption. Each sends the whole catalog to every site, so dozens at once
 * saturate the links. The sites then seem unreachable, and no change waits for them. Thread-safe.
 */
final class RankingChangeQueue {
    static final int MAX_RUNNING_COUNT = 4;

    /** The results of the latest changes, oldest first. */
    private final Queue<CompletableFuture<?>> results =
            new ArrayDeque<>(Collections.nCopies(MAX_RUNNING_COUNT, CompletableFuture.completedFuture(null)));

    /** Starts {@code change} once the one that was submitted {@link #MAX_RUNNING_COUNT} calls earlier has ended. */
    synchronized <T> CompletableFuture<T> submitChange(Supplier<CompletableFuture<T>> change) {
        CompletableFuture<T> result =
                results.remove().handle((value, error) -> true).thenCompose(ignored -> change.get());
        results.add(result);
        return result;
    }
}
