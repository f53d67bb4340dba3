package io.edgetopk.simulator.faults;

import io.edgetopk.site.storage.SiteStore;
import java.io.PrintWriter;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** The command that runs a range of seeds on all processors. It exits with 1 if any seed fails. */
@Command(
        name = "simulate",
        mixinStandardHelpOptions = true,
        showDefaultValues = true,
        description = "Runs the protocol and the storage under simulated faults, and checks every promise.")
public final class Simulator implements Callable<Integer> {
    private static final int MAX_MESSAGE_LENGTH = 400;

    @Option(names = "--seed", description = "The first seed.")
    private long firstSeed = 1;

    @Option(names = "--count", description = "How many consecutive seeds to run.")
    private long seedCount = 1;

    @Option(names = "--max-failures", description = "Stops after this many failed seeds.")
    private int maxFailureCount = 20;

    @Option(names = "--trace", description = "Prints every fault, frame and log entry, and a failure's stack trace.")
    private boolean trace;

    @Mixin
    private FaultFocus focus = new FaultFocus();

    @Spec
    private CommandSpec command;

    private final AtomicInteger failureCount = new AtomicInteger();
    private final LongAdder passCount = new LongAdder();
    private final LongAdder faultCount = new LongAdder();
    private final LongAdder answerCount = new LongAdder();
    private final LongAdder simulatedSeconds = new LongAdder();
    private final Map<Feature, Integer> seedCountsByFeature = new ConcurrentSkipListMap<>();

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new Simulator()).execute(arguments));
    }

    /** Returns the command that repeats the run of {@code seed}. */
    private String getReplayCommand(long seed) {
        return "simulator/simulate --seed " + seed + " --trace" + focus.formatReplayArguments();
    }

    @Override
    public Integer call() {
        if (seedCount < 1 || maxFailureCount < 1 || (trace && seedCount > 1)) {
            throw new ParameterException(
                    command.commandLine(),
                    "--count=" + seedCount + " and --max-failures=" + maxFailureCount
                            + " must be at least 1, and --trace takes a single seed");
        }
        PrintWriter output = command.commandLine().getOut();
        AtomicLong nextSeed = new AtomicLong(firstSeed);
        IntStream.range(0, Runtime.getRuntime().availableProcessors())
                .parallel()
                .forEach(unused -> {
                    for (long seed = nextSeed.getAndIncrement();
                            seed - firstSeed < seedCount && failureCount.get() < maxFailureCount;
                            seed = nextSeed.getAndIncrement()) {
                        runSeed(seed, output);
                    }
                });
        output.println(passCount + " seeds passed (" + faultCount + " faults, " + answerCount + " answers checked, "
                + simulatedSeconds + " simulated seconds), " + failureCount + " failed");
        output.println("passed seeds by feature: " + seedCountsByFeature);
        return failureCount.get() == 0 ? 0 : 1;
    }

    private void runSeed(long seed, PrintWriter output) {
        try {
            var context = new SimulationContext(seed, SiteStore::open, trace ? output::println : null);
            if (!focus.acceptsRun(context)) {
                return;
            }
            focus.prepareRun(context, seed);
            Simulation.Summary summary = new Simulation(context, focus.kinds).run();
            passCount.increment();
            faultCount.add(summary.faultCount());
            answerCount.add(summary.checkedAnswerCount());
            simulatedSeconds.add(summary.simulatedSeconds());
            summary.features().forEach(feature -> seedCountsByFeature.merge(feature, 1, Integer::sum));
        } catch (RuntimeException e) {
            failureCount.incrementAndGet();
            if (trace) {
                e.printStackTrace(output);
            }
            String message = e.getClass().getSimpleName() + ": " + e.getMessage();
            output.println("seed " + seed + " failed: "
                    + message.substring(0, Math.min(message.length(), MAX_MESSAGE_LENGTH)) + "\n  replay: "
                    + getReplayCommand(seed));
        }
    }
}
