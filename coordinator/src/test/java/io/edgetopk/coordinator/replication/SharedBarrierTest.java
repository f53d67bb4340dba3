package io.edgetopk.coordinator.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class SharedBarrierTest {
    private final List<CompletableFuture<Void>> commits = new ArrayList<>();
    private final SharedBarrier<Void> barrier = new SharedBarrier<>(
            () -> {
                var commit = new CompletableFuture<Void>();
                commits.add(commit);
                return commit;
            },
            Runnable::run);

    @Test
    void readersShareTheNextBarrierAndNeverTheOneInFlight() {
        CompletableFuture<Void> first = barrier.awaitNext();
        CompletableFuture<Void> second = barrier.awaitNext();
        CompletableFuture<Void> third = barrier.awaitNext();
        assertThat(commits).hasSize(1);

        commits.get(0).complete(null);
        assertThat(first).isCompleted();
        assertThat(second).isNotDone();

        commits.get(1).complete(null);
        assertThat(second).isCompleted();
        assertThat(third).isCompleted();
        assertThat(commits).hasSize(2);
    }

    @Test
    void failureReachesWaitingReadersAndLaterReadersStartAnew() {
        CompletableFuture<Void> first = barrier.awaitNext();
        CompletableFuture<Void> second = barrier.awaitNext();
        commits.get(0).completeExceptionally(new UnavailableException("no leader"));
        assertThat(first).isCompletedExceptionally();
        assertThat(second).isCompletedExceptionally();

        CompletableFuture<Void> third = barrier.awaitNext();
        commits.get(1).complete(null);
        assertThat(third).isCompleted();
    }

    @Test
    void barrierThatThrowsDoesNotBlockLaterReaders() {
        var results = new ArrayDeque<CompletableFuture<Integer>>();
        var throwingBarrier = new SharedBarrier<Integer>(results::remove, Runnable::run);
        assertThat(throwingBarrier.awaitNext()).isCompletedExceptionally();

        results.add(CompletableFuture.completedFuture(1));
        assertThat(throwingBarrier.awaitNext()).isCompletedWithValue(1);
    }
}
