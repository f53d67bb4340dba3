package io.edgetopk.simulator.core;

import java.util.ArrayDeque;
import java.util.function.Consumer;

/** One run of a program. A paused process queues its tasks, and a killed process drops them. */
public final class SimulatedProcess {
    private record WaitingTask(Runnable task, long queuedAtUs) {}

    private final Scheduler scheduler;
    private final Clock clock;
    private final ArrayDeque<WaitingTask> backlog = new ArrayDeque<>();
    private Consumer<RuntimeException> failureHandler = failure -> {
        throw failure;
    };
    private boolean paused;
    private boolean killed;
    private long idleAtUs;
    private int pendingComputationCount;
    private long queueDelayUs;
    private long resumedAtUs = Long.MIN_VALUE;

    public SimulatedProcess(Scheduler scheduler, Clock clock) {
        this.scheduler = scheduler;
        this.clock = clock;
    }

    public Scheduler getScheduler() {
        return scheduler;
    }

    public Clock getClock() {
        return clock;
    }

    /** Sets what happens when a task throws. By default the exception ends the simulation. */
    public void setFailureHandler(Consumer<RuntimeException> failureHandler) {
        this.failureHandler = failureHandler;
    }

    public boolean isAlive() {
        return !killed;
    }

    /** Returns true unless the process is paused or killed. */
    public boolean isRunning() {
        return !killed && !paused;
    }

    /** Returns when the computations so far end, which is now if there is none. */
    public long getIdleAtUs() {
        return Math.max(idleAtUs, scheduler.getNowUs());
    }

    /** Returns how long the running task has waited for computations. A paused process cannot tell when its input arrived. */
    public long getQueueDelayUs() {
        return queueDelayUs;
    }

    /** Computes for {@code durationUs} after any earlier computation, and then runs {@code task}. Other tasks wait. */
    public void compute(long durationUs, Runnable task) {
        if (durationUs == 0 && pendingComputationCount == 0) {
            task.run();
            return;
        }
        pendingComputationCount++;
        idleAtUs = getIdleAtUs() + durationUs;
        scheduler.scheduleAt(idleAtUs, () -> {
            if (!killed) {
                task.run();
            }
            pendingComputationCount--;
            runBacklog();
        });
    }

    /** Runs {@code task} now, or later if the process is paused or computing. */
    public void execute(Runnable task) {
        if (isRunning() && pendingComputationCount == 0) {
            try {
                task.run();
            } catch (RuntimeException e) {
                failureHandler.accept(e);
            }
        } else if (!killed) {
            backlog.add(new WaitingTask(task, scheduler.getNowUs()));
        }
    }

    public void schedule(long delayUs, Runnable task) {
        scheduler.schedule(delayUs, () -> execute(task));
    }

    /** Runs {@code task} at every {@code intervalUs} from now on. */
    public void repeat(long intervalUs, Runnable task) {
        schedule(intervalUs, () -> {
            task.run();
            repeat(intervalUs, task);
        });
    }

    public void pause() {
        paused = true;
    }

    public void resume() {
        resumedAtUs = paused ? scheduler.getNowUs() : resumedAtUs;
        paused = false;
        runBacklog();
    }

    private void runBacklog() {
        while (isRunning() && pendingComputationCount == 0 && !backlog.isEmpty()) {
            WaitingTask next = backlog.remove();
            queueDelayUs = scheduler.getNowUs() - Math.max(next.queuedAtUs(), resumedAtUs);
            execute(next.task());
            queueDelayUs = 0;
        }
    }

    public void kill() {
        killed = true;
        backlog.clear();
    }
}
