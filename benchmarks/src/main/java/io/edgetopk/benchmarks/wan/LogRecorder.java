package io.edgetopk.benchmarks.wan;

import io.edgetopk.protocol.coordinator.CoordinatorProtocol;
import io.edgetopk.simulator.cluster.SimulatedRaftLog;
import java.util.function.BiConsumer;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options with which another benchmark runs a scenario for its replicated log. */
public final class LogRecorder {
    @Option(names = "--scenario", description = "The scenario of the WAN benchmark.")
    private String scenarioName = "six";

    @Option(names = "--seed", description = "The seed of the scenario.")
    private long seed = 1;

    @Mixin
    private ScenarioOptions options = new ScenarioOptions();

    /**
     * Runs the scenario. {@code listener} gets each entry of the log once, with the leader's state after it.
     *
     * @throws IllegalStateException if an answer differs from the true counts
     */
    public void recordLog(BiConsumer<SimulatedRaftLog.Entry, CoordinatorProtocol> listener) {
        Scenario scenario = Scenarios.select(scenarioName).get(0);
        options.applyTo(scenario);
        var unused = new ProtocolRun(scenario, seed, line -> {}, listener).run();
    }
}
