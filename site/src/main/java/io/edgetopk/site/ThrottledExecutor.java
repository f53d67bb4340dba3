package io.edgetopk.site;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;

/**
 * Starts tasks in order, a few at a time. A task counts against that limit only for its first {@code slotMs}, so a slow one
 * holds up no other for longer, unless {@code maxSlowCount} are running already. Thread-safe.
 */
final class ThrottledExecutor implements Executor {
    private final Executor threads;
    private final long slotMs;
    private final Queue<Runnable> waitingTasks = new ArrayDeque<>();
    private int freeSlotCount;
    private int freeSlowCount;

    /** {@code threads} must start each task at once, on another thread. */
    ThrottledExecutor(Executor threads, int slotCount, long slotMs, int maxSlowCount) {
        freeSlowCount = maxSlowCount;
        this.threads = threads;
        this.slotMs = slotMs;
        freeSlotCount = slotCount;
    }

    @Override
    public synchronized void execute(Runnable task) {
        waitingTasks.add(task);
        startWaitingTask();
    }

    /** Returns true if the task has given up its slot. */
    private synchronized boolean markSlow() {
        if (freeSlowCount == 0) {
            return false;
        }
        freeSlowCount--;
        freeSlotCount++;
        startWaitingTask();
        return true;
    }

    private synchronized void finishTask(boolean isSlow) {
        freeSlowCount += isSlow ? 1 : 0;
        freeSlotCount += isSlow ? 0 : 1;
        startWaitingTask();
    }

    private void startWaitingTask() {
        if (freeSlotCount == 0 || waitingTasks.isEmpty()) {
            return;
        }
        freeSlotCount--;
        Runnable task = waitingTasks.remove();
        threads.execute(() -> {
            var hasTimedOut = new CompletableFuture<Boolean>();
            CompletableFuture<Boolean> isSlow = hasTimedOut
                    .completeOnTimeout(true, slotMs, TimeUnit.MILLISECONDS)
                    .thenApply(timedOut -> timedOut && markSlow());
            try {
                task.run();
            } finally {
                hasTimedOut.complete(false);
                finishTask(isSlow.join());
            }
        });
    }
}
