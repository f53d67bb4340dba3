package io.edgetopk.simulator.faults;

import static io.edgetopk.simulator.core.Scheduler.SECOND_US;

import io.edgetopk.protocol.coordinator.Commands;
import io.edgetopk.simulator.check.PromiseViolation;
import io.edgetopk.simulator.cluster.CoordinatorNode;

/** Clients that read from random replicas behind a barrier. P3: none gets a version older than one already read. */
final class SimulatedReader {
    private final SimulationContext context;
    private long newestVersion = Long.MIN_VALUE;

    SimulatedReader(SimulationContext context) {
        this.context = context;
    }

    void start() {
        context.scheduler.schedule(context.random.nextLong(SECOND_US), () -> {
            read(RandomChoices.drawElement(context.random, context.cluster.getCoordinators()));
            start();
        });
    }

    private void read(CoordinatorNode replica) {
        long minVersion = newestVersion;
        replica.submit(
                Commands.createBarrier(),
                protocol -> protocol.getAnswer().ifPresent(answer -> {
                    if (answer.version() < minVersion) {
                        throw new PromiseViolation("P3: " + replica.getId() + " served version=" + answer.version()
                                + " after version=" + minVersion + " was read");
                    }
                    newestVersion = Math.max(newestVersion, answer.version());
                }),
                () -> {});
    }
}
