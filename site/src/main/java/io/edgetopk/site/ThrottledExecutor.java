package io.edgetopk.site;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;

/**
 * Starts tasks in order, a few at a time. A task counts against that limit only for its first {@code slotMs}, so a slow one
 * holds up no other for longer. Thread-safe.
 */
final class ThrottledExecutor implements Executor {
    private final Executor threads;
    private final long slotMs;
    private final Queue<Runnable> waitingTasks = new ArrayDeque<>();
    private int freeSlotCount;

    /** {@code threads} must start each task at once, on another thread. */
    ThrottledExecutor(Executor threads, int slotCount, long slotMs) {
        this.threads = threads;
        this.slotMs = slotMs;
        freeSlotCount = slotCount;
    }

    @Override
    public synchronized void execute(Runnable task) {
        waitingTasks.add(task);
        startWaitingTask();
    }

    private synchronized void releaseSlot() {
        freeSlotCount++;
        startWaitingTask();
    }

    private void startWaitingTask() {
        if (freeSlotCount == 0 || waitingTasks.isEmpty()) {
            return;
        }
        freeSlotCount--;
        Runnable task = waitingTasks.remove();
        var slot = new CompletableFuture<Boolean>();
        var unused = slot.thenRun(this::releaseSlot);
        threads.execute(() -> {
            var timed = slot.completeOnTimeout(true, slotMs, TimeUnit.MILLISECONDS);
            try {
                task.run();
            } finally {
                timed.complete(true);
            }
        });
    }
}
