package io.edgetopk.simulator.faults;

import io.edgetopk.simulator.core.Scheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import picocli.CommandLine.Option;

/** Options that aim the runs at a state which few seeds reach. The defaults restrict nothing. */
final class FaultFocus {
    @Option(
            names = "--faults",
            split = ",",
            paramLabel = "KIND",
            description = "Injects only these faults, at most a second apart: ${COMPLETION-CANDIDATES}.")
    List<FaultKind> kinds = new ArrayList<>();

    @Option(
            names = "--mirrors",
            description = "Skips the seeds in which under half of the sites have this many mirrors.")
    private int mirrorCount = -1;

    @Option(
            names = "--combined",
            description = "Skips the seeds that do not combine dormant keys, windows and removals.")
    private boolean requiresCombination;

    @Option(names = "--queries", description = "Skips the seeds in which no records are retained and queried.")
    private boolean requiresQueries;

    @Option(
            names = "--stop-senders",
            description = "Keeps each producer away for up to 8 s after its site has started.")
    private boolean stopsSenders;

    @Option(
            names = "--short-queues",
            description = "Makes each site's link drop the datagrams beyond a queue of 100 ms.")
    private boolean hasShortQueues;

    void prepareRun(SimulationContext context, long seed) {
        if (hasShortQueues) {
            context.sites.forEach(site -> site.getNode().getHost().limitQueues(100 * Scheduler.MILLISECOND_US));
        }
        for (int index = 0; stopsSenders && index < context.sites.size(); index++) {
            context.sites.get(index).sender.enableStops(seed + index);
        }
    }

    boolean acceptsRun(SimulationContext context) {
        long matchingSiteCount = context.sites.stream()
                .filter(site -> mirrorCount < 0 || site.getServers().size() == mirrorCount + 1)
                .count();
        return 2 * matchingSiteCount >= context.sites.size()
                && (context.isCombined || !requiresCombination)
                && (context.queries.isEnabled() || !requiresQueries);
    }

    /** Returns the arguments that a replay needs, each after a space. */
    String formatReplayArguments() {
        return (stopsSenders ? " --stop-senders" : "")
                + (hasShortQueues ? " --short-queues" : "")
                + (kinds.isEmpty()
                        ? ""
                        : kinds.stream().map(Enum::name).collect(Collectors.joining(",", " --faults ", "")));
    }
}
