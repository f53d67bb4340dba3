package io.edgetopk.simulator.core;

import java.util.PriorityQueue;
import java.util.function.BooleanSupplier;

/** The discrete-event clock. Tasks run in time order, and tasks with equal times in the order of their submission. */
public final class Scheduler {
    public static final long MILLISECOND_US = 1_000;
    public static final long SECOND_US = 1_000_000;

    private record Event(long timeUs, long sequence, Runnable task) implements Comparable<Event> {
        @Override
        public int compareTo(Event other) {
            return timeUs != other.timeUs ? Long.compare(timeUs, other.timeUs) : Long.compare(sequence, other.sequence);
        }
    }

    private final PriorityQueue<Event> events = new PriorityQueue<>();
    private long nowUs;
    private long nextSequence;

    /** Returns the true time, which only the simulation and its checks can read. */
    public long getNowUs() {
        return nowUs;
    }

    /** Returns the number of tasks submitted so far. */
    public long getEventCount() {
        return nextSequence;
    }

    /** Runs {@code task} at {@code timeUs}, or after the tasks already due if that time has passed. */
    public void scheduleAt(long timeUs, Runnable task) {
        events.add(new Event(Math.max(timeUs, nowUs), nextSequence++, task));
    }

    public void schedule(long delayUs, Runnable task) {
        scheduleAt(nowUs + delayUs, task);
    }

    /** Runs every task that is due within {@code durationUs}, and advances the clock by that duration. */
    public void runFor(long durationUs) {
        runUntil(() -> false, durationUs);
    }

    /** Runs tasks until {@code condition} holds. Returns false if {@code timeoutUs} elapsed first. */
    public boolean runUntil(BooleanSupplier condition, long timeoutUs) {
        long deadlineUs = nowUs + timeoutUs;
        while (!condition.getAsBoolean()) {
            Event next = events.peek();
            if (next == null || next.timeUs() > deadlineUs) {
                nowUs = deadlineUs;
                return false;
            }
            events.remove();
            nowUs = next.timeUs();
            next.task().run();
        }
        return true;
    }
}
