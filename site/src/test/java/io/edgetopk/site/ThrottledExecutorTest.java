package io.edgetopk.site;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class ThrottledExecutorTest {
    @Test
    void tasksStartInOrderAsSlotsBecomeFree() {
        Queue<Runnable> started = new ArrayDeque<>();
        List<Integer> finished = new ArrayList<>();
        var executor = new ThrottledExecutor(started::add, 2, Long.MAX_VALUE);

        IntStream.range(0, 5).forEach(index -> executor.execute(() -> finished.add(index)));

        for (int remainingCount = 5; remainingCount > 0; remainingCount--) {
            assertThat(started).hasSize(Math.min(2, remainingCount));
            started.remove().run();
        }
        assertThat(finished).containsExactly(0, 1, 2, 3, 4);
    }

    @Test
    void blockedTaskGivesUpItsSlot() throws Exception {
        var executor = new ThrottledExecutor(task -> new Thread(task).start(), 1, 1);
        var second = new CompletableFuture<Boolean>();

        executor.execute(second::join);
        executor.execute(() -> second.complete(true));

        assertThat(second.get(60, TimeUnit.SECONDS)).isTrue();
    }
}
