package io.edgetopk.coordinator.history;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.edgetopk.coordinator.replication.UnavailableException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class QueryQueueTest {
    @Test
    void sharesAQueryOnlyUntilItStarts() {
        List<Runnable> tasks = new ArrayList<>();
        var runCount = new AtomicInteger();
        var queue = new QueryQueue(tasks::add, () -> 0);
        List<CompletableFuture<Integer>> results = new ArrayList<>();
        results.add(queue.submitSharedQuery("a", () -> {
            results.add(queue.submitSharedQuery("a", runCount::incrementAndGet));
            return runCount.incrementAndGet();
        }));
        results.add(queue.submitSharedQuery("a", runCount::incrementAndGet));
        results.add(queue.submitSharedQuery("b", runCount::incrementAndGet));
        while (!tasks.isEmpty()) {
            tasks.remove(0).run();
        }

        assertThat(results).extracting(CompletableFuture::join).containsExactly(1, 1, 2, 3);
    }

    @Test
    void refusesExcessQueriesAndSkipsThoseThatWaitedTooLong() {
        List<Runnable> tasks = new ArrayList<>();
        var nowMs = new AtomicLong();
        var runCount = new AtomicInteger();
        var queue = new QueryQueue(tasks::add, nowMs::get);
        List<CompletableFuture<Integer>> results = new ArrayList<>();
        for (int index = 0; index <= QueryQueue.MAX_QUERY_COUNT; index++) {
            results.add(queue.submitQuery(runCount::incrementAndGet));
        }
        assertThat(results.get(QueryQueue.MAX_QUERY_COUNT)).isCompletedExceptionally();
        assertThat(tasks).hasSize(QueryQueue.MAX_QUERY_COUNT);

        tasks.remove(0).run();
        nowMs.addAndGet(QueryQueue.MAX_WAIT_MS + 1);
        CompletableFuture<Integer> recent = queue.submitQuery(runCount::incrementAndGet);
        tasks.forEach(Runnable::run);

        assertThat(results.get(0)).isCompletedWithValue(1);
        assertThatThrownBy(results.get(1)::join).hasCauseInstanceOf(UnavailableException.class);
        assertThat(recent).isCompletedWithValue(2);
    }
}
