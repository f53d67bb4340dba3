package io.edgetopk.benchmarks.wan;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** The command that runs scenarios in parallel and prints their figures. It exits with 1 on any wrong answer. */
@Command(
        name = "wan-benchmark",
        mixinStandardHelpOptions = true,
        showDefaultValues = true,
        description = "Measures the WAN cost and delay of the protocol on simulated sites, and checks every answer.")
public final class WanBenchmark implements Callable<Integer> {
    @Parameters(
            paramLabel = "SCENARIO",
            defaultValue = "core",
            description =
                    "Scenario names, the groups core, links, full-scale, lost, shapes, flat, content, windows and large, or all.")
    private List<String> selectors;

    @Option(names = "--seed", split = ",", defaultValue = "1", description = "Runs each scenario with each seed.")
    private List<Long> seeds;

    @Option(names = "--baselines", description = "Also runs the baselines, with the tick that the protocol chose.")
    private boolean runBaselines;

    @Option(names = "--chart", paramLabel = "FILE", description = "Draws the comparison of the first seed as SVG.")
    private @Nullable Path chartFile;

    @Option(names = "--sites", description = "Overrides the number of sites.")
    private @Nullable Integer siteCount;

    @Option(names = "--rate", description = "Overrides the mean events per second of a site.")
    private @Nullable Integer eventsPerSecond;

    @Option(names = "--seconds", description = "Overrides the simulated duration of the measurement.")
    private @Nullable Integer durationSeconds;

    @Option(names = "--trace", description = "Prints a line for each simulated second to standard error.")
    private boolean trace;

    @Option(names = "--threads", description = "How many scenarios run at once.")
    private int threadCount = Math.min(8, Runtime.getRuntime().availableProcessors());

    @Spec
    private CommandSpec command;

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new WanBenchmark()).execute(arguments));
    }

    @Override
    public Integer call() throws IOException, InterruptedException, ExecutionException {
        var runs = new ArrayList<Callable<Optional<ScenarioResult>>>();
        for (Scenario scenario : selectScenarios()) {
            seeds.forEach(seed -> runs.add(() -> run(scenario, seed)));
        }
        var results = new ArrayList<ScenarioResult>();
        ExecutorService executor = Executors.newFixedThreadPool(threadCount);
        try {
            for (Future<Optional<ScenarioResult>> future : executor.invokeAll(runs)) {
                future.get().ifPresent(results::add);
            }
        } finally {
            executor.shutdown();
        }
        command.commandLine().getOut().append(Report.format(results)).flush();
        if (chartFile != null) {
            Files.writeString(
                    chartFile,
                    CostChart.draw(results.stream()
                            .filter(result -> result.seed() == seeds.get(0))
                            .toList()));
        }
        return results.size() == runs.size() ? 0 : 1;
    }

    private List<Scenario> selectScenarios() {
        try {
            List<Scenario> scenarios = selectors.stream()
                    .flatMap(selector -> Scenarios.select(selector).stream())
                    .toList();
            for (Scenario scenario : scenarios) {
                if (siteCount != null) {
                    scenario.traffic.siteCount = checkAtLeast("--sites", siteCount, scenario.lostSiteCount + 1);
                }
                if (eventsPerSecond != null) {
                    scenario.traffic.meanEventsPerSecond = checkAtLeast("--rate", eventsPerSecond, 1);
                }
                if (durationSeconds != null) {
                    scenario.durationSeconds = checkAtLeast("--seconds", durationSeconds, 10);
                }
            }
            checkAtLeast("--threads", threadCount, 1);
            return scenarios;
        } catch (IllegalArgumentException e) {
            throw new ParameterException(command.commandLine(), e.getMessage(), e);
        }
    }

    private static int checkAtLeast(String option, int value, int minimum) {
        if (value < minimum) {
            throw new IllegalArgumentException(option + "=" + value + " must be at least " + minimum);
        }
        return value;
    }

    private Optional<ScenarioResult> run(Scenario scenario, long seed) {
        Consumer<String> log =
                line -> command.commandLine().getErr().println(scenario.name + " seed " + seed + ": " + line);
        long startNanos = System.nanoTime();
        try {
            ProtocolResult protocol = new ProtocolRun(scenario, seed, trace ? log : line -> {}).run();
            Map<String, Cost> baselines =
                    runBaselines ? BaselineRun.run(scenario, seed, protocol.tickSeconds()) : Map.of();
            log.accept("done in " + (System.nanoTime() - startNanos) / 1_000_000 + " ms");
            return Optional.of(new ScenarioResult(scenario.name, seed, protocol, baselines));
        } catch (IllegalStateException e) {
            log.accept("FAILED");
            e.printStackTrace(command.commandLine().getErr());
            return Optional.empty();
        }
    }
}
