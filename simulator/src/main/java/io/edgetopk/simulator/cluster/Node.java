package io.edgetopk.simulator.cluster;

import io.edgetopk.simulator.core.Clock;
import io.edgetopk.simulator.core.Scheduler;
import io.edgetopk.simulator.core.SimulatedProcess;
import io.edgetopk.simulator.network.Host;

/** A machine that runs one program, which can be killed and started again. It is down until its first start. */
public class Node {
    private final Scheduler scheduler;
    private final Host host;
    private final Clock clock;
    private SimulatedProcess process;

    Node(Scheduler scheduler, Host host, Clock clock) {
        this.scheduler = scheduler;
        this.host = host;
        this.clock = clock;
        this.process = new SimulatedProcess(scheduler, clock);
        process.kill();
    }

    public final String getId() {
        return host.getName();
    }

    public final Host getHost() {
        return host;
    }

    public final Clock getClock() {
        return clock;
    }

    /** Returns the latest process, which may be dead. */
    public final SimulatedProcess getProcess() {
        return process;
    }

    /** Kills the process. Its peers see their connections reset, unless {@code powerLoss} is set. */
    public void kill(boolean powerLoss) {
        process.kill();
        host.dropConnections(powerLoss);
    }

    /** Powers the machine on, and starts a process that runs nothing yet. */
    public final SimulatedProcess startProcess() {
        if (process.isAlive()) {
            throw new IllegalStateException("node=" + getId() + " is already started");
        }
        host.powerOn();
        process = new SimulatedProcess(scheduler, clock);
        return process;
    }
}
