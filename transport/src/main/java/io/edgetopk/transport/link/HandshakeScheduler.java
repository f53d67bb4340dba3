package io.edgetopk.transport.link;

import static java.util.Objects.requireNonNull;

import io.netty.util.concurrent.EventExecutor;
import java.net.InetAddress;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.TimeUnit;

/**
 * Runs the handshake steps of one I/O thread in short time slices, round-robin by host. The thread polls its sockets
 * between two slices, so an established link waits for one slice at most. Confined to that thread.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A step reports its failure through its pipeline.
final class HandshakeScheduler {
    private static final long TIME_SLICE_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

    private final EventExecutor loop;
    private final Map<InetAddress, Queue<Runnable>> stepsByHost = new LinkedHashMap<>();
    private boolean isScheduled;

    HandshakeScheduler(EventExecutor loop) {
        this.loop = loop;
    }

    void addStep(InetAddress host, Runnable step) {
        stepsByHost.computeIfAbsent(host, unused -> new ArrayDeque<>()).add(step);
        scheduleSlice();
    }

    /** Unlike {@code execute}, {@code schedule} lets the thread poll first. */
    private void scheduleSlice() {
        if (!isScheduled && !stepsByHost.isEmpty()) {
            isScheduled = true;
            loop.schedule(this::runSlice, 0, TimeUnit.NANOSECONDS);
        }
    }

    private void runSlice() {
        isScheduled = false;
        long startNanos = System.nanoTime();
        do {
            InetAddress host = stepsByHost.keySet().iterator().next();
            Queue<Runnable> steps = requireNonNull(stepsByHost.remove(host));
            Runnable step = steps.remove();
            if (!steps.isEmpty()) {
                stepsByHost.put(host, steps);
            }
            step.run();
        } while (!stepsByHost.isEmpty() && System.nanoTime() - startNanos < TIME_SLICE_NANOS);
        scheduleSlice();
    }
}
