package io.edgetopk.workload.load;

import io.edgetopk.workload.history.HistoryEntry;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs tasks on threads of their own until they are stopped, and records their failures in the history. */
public final class Workers {
    private static final Logger LOG = LoggerFactory.getLogger(Workers.class);

    public interface Task {
        void run() throws IOException, InterruptedException;
    }

    private final Consumer<HistoryEntry> history;
    private final List<Thread> threads = new CopyOnWriteArrayList<>();
    private final CountDownLatch stopSignal = new CountDownLatch(1);
    private volatile boolean isInterrupting;
    private volatile boolean hasFailed;

    public Workers(Consumer<HistoryEntry> history) {
        this.history = history;
    }

    public void startTask(String name, Task task) {
        Thread thread = new Thread(() -> runTask(name, task), name);
        thread.setDaemon(true);
        threads.add(thread);
        thread.start();
        if (isInterrupting) {
            thread.interrupt(); // Another task started this one while the tasks were being stopped.
        }
    }

    private void runTask(String name, Task task) {
        try {
            task.run();
        } catch (IOException | InterruptedException e) {
            if (!isInterrupting) {
                recordFailure(name + ": " + Objects.requireNonNullElse(e.getMessage(), e));
            }
        } catch (RuntimeException e) {
            recordFailure(name + ": " + e);
        }
    }

    void recordFailure(String message) {
        hasFailed = true;
        LOG.error("{}", message);
        history.accept(new HistoryEntry.Failure(RunClock.getTimeMs(), message));
    }

    public boolean hasFailed() {
        return hasFailed;
    }

    /** Sleeps until {@code timeMs}, and returns true. Returns false at once when the tasks are asked to stop. */
    public boolean sleepUntil(long timeMs) throws InterruptedException {
        return !stopSignal.await(timeMs - RunClock.getTimeMs(), TimeUnit.MILLISECONDS);
    }

    /** Lets the tasks finish their current step for at most {@code timeout}, and then interrupts them. */
    public void stopTasks(Duration timeout) throws InterruptedException {
        stopSignal.countDown();
        long deadlineMs = RunClock.getTimeMs() + timeout.toMillis();
        for (Thread thread : threads) {
            TimeUnit.MILLISECONDS.timedJoin(thread, deadlineMs - RunClock.getTimeMs());
        }
        interruptTasks();
        for (Thread thread : threads) {
            thread.join();
        }
    }

    void interruptTasks() {
        isInterrupting = true;
        stopSignal.countDown();
        threads.forEach(Thread::interrupt);
    }
}
