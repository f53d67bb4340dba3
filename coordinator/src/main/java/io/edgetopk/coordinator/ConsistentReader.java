package io.edgetopk.coordinator;

import io.edgetopk.coordinator.replication.LeaderTime;
import io.edgetopk.coordinator.replication.SharedBarrier;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Linearizable reads of the applied state, shared by all waiting readers.
 *
 * <p>A read normally needs only a read index. But stale flags depend on time, and only a log entry advances the
 * state's time. If a flag has expired on the leader's clock, the read commits a barrier entry, which updates it.
 */
final class ConsistentReader {
    /** Under load, rounds without a gap would cost more CPU than the responses do (journal/linearizable-reads.md). */
    private static final long ROUND_GAP_MS = 3;

    private final Supplier<CompletableFuture<Optional<LeaderTime>>> awaitReadIndex;
    private final Supplier<CompletableFuture<Void>> awaitBarrier;
    private final Supplier<AppliedState> appliedState;
    private final SharedBarrier<AppliedState> sharedRead = new SharedBarrier<>(
            this::confirmState, CompletableFuture.delayedExecutor(ROUND_GAP_MS, TimeUnit.MILLISECONDS, Runnable::run));

    ConsistentReader(
            Supplier<CompletableFuture<Optional<LeaderTime>>> awaitReadIndex,
            Supplier<CompletableFuture<Void>> awaitBarrier,
            Supplier<AppliedState> appliedState) {
        this.awaitReadIndex = awaitReadIndex;
        this.awaitBarrier = awaitBarrier;
        this.appliedState = appliedState;
    }

    /** Returns a state at least as new as any that was read, on any replica, before this call. */
    CompletableFuture<AppliedState> readState() {
        return sharedRead.awaitNext();
    }

    private CompletableFuture<AppliedState> confirmState() {
        return awaitReadIndex.get().thenCompose(leaderTime -> {
            AppliedState state = appliedState.get();
            return leaderTime.filter(state::isValidAt).isPresent()
                    ? CompletableFuture.completedFuture(state)
                    : awaitBarrier.get().thenApply(ignored -> appliedState.get());
        });
    }
}
