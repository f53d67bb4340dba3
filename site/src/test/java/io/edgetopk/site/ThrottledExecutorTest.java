package io.edgetopk.site;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class ThrottledExecutorTest {
    @Test
    void tasksStartInOrderAsSlotsBecomeFree() {
        Queue<Runnable> started = new ArrayDeque<>();
        List<Integer> finished = new ArrayList<>();
        var executor = new ThrottledExecutor(started::add, 2, Long.MAX_VALUE, 1);

        IntStream.range(0, 5).forEach(index -> executor.execute(() -> finished.add(index)));

        for (int remainingCount = 5; remainingCount > 0; remainingCount--) {
            assertThat(started).hasSize(Math.min(2, remainingCount));
            started.remove().run();
        }
        assertThat(finished).containsExactly(0, 1, 2, 3, 4);
    }

    @Test
    void onlyTheAllowedNumberOfBlockedTasksGiveUpTheirSlots() throws InterruptedException {
        var executor = new ThrottledExecutor(task -> new Thread(task).start(), 1, 1, 2);
        var started = new Semaphore(0);
        var released = new CompletableFuture<Boolean>();

        for (int index = 0; index < 4; index++) {
            executor.execute(() -> {
                started.release();
                released.join();
            });
        }

        assertThat(started.tryAcquire(3, 60, TimeUnit.SECONDS)).isTrue();
        assertThat(started.tryAcquire(50, TimeUnit.MILLISECONDS)).isFalse();
        released.complete(true);
        assertThat(started.tryAcquire(60, TimeUnit.SECONDS)).isTrue();
    }
}
