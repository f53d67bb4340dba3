package io.edgetopk.simulator.core;

import java.util.ArrayDeque;

/** One run of a program. A paused process queues its tasks, and a killed process drops them. */
public final class SimulatedProcess {
    private final Scheduler scheduler;
    private final Clock clock;
    private final ArrayDeque<Runnable> backlog = new ArrayDeque<>();
    private boolean paused;
    private boolean killed;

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

    public boolean isAlive() {
        return !killed;
    }

    /** Returns true unless the process is paused or killed. */
    public boolean isRunning() {
        return !killed && !paused;
    }

    /** Runs {@code task} now, or on resumption if the process is paused. */
    public void execute(Runnable task) {
        if (isRunning()) {
            task.run();
        } else if (!killed) {
            backlog.add(task);
        }
    }

    public void schedule(long delayUs, Runnable task) {
        scheduler.schedule(delayUs, () -> execute(task));
    }

    public void pause() {
        paused = true;
    }

    public void resume() {
        paused = false;
        while (isRunning() && !backlog.isEmpty()) {
            backlog.remove().run();
        }
    }

    public void kill() {
        killed = true;
        backlog.clear();
    }
}
