package io.edgetopk.coordinator;

import io.edgetopk.protocol.coordinator.CoordinatorProtocol;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The operators' requests that wait until the sites have adopted a ranking. Only the protocol's thread uses it. */
final class AdoptionWaiters {
    private record Waiter(String name, CompletableFuture<Boolean> result) {}

    private final List<Waiter> waiters = new ArrayList<>();

    /** {@code result} completes with true once the ranking is adopted, or with false once it does not exist. */
    void addWaiter(String name, CompletableFuture<Boolean> result) {
        waiters.add(new Waiter(name, result));
    }

    void completeWaiters(CoordinatorProtocol protocol) {
        if (waiters.isEmpty()) {
            return;
        }
        var rankings = protocol.getRankings();
        for (Waiter waiter : waiters) {
            var ranking = rankings.get(waiter.name());
            if (ranking == null || ranking.adopted()) {
                waiter.result().complete(ranking != null);
            }
        }
        waiters.removeIf(waiter -> waiter.result().isDone());
    }
}
