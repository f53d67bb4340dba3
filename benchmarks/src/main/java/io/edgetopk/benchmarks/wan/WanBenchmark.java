package io.edgetopk.benchmarks.wan;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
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
import picocli.CommandLine.Mixin;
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
            defaultValue = "six",
            description =
                    "Scenario names, all, or the groups cdn, events, failures, isolation, sharing, content, core, windows,"
                            + " lost, links, loss, paths, shapes and large.")
    private List<String> selectors;

    @Option(names = "--seed", split = ",", defaultValue = "1", description = "Runs each scenario with each seed.")
    private List<Long> seeds;

    @Mixin
    private ScenarioOptions options;

    @Option(names = "--baselines", description = "Also runs the baselines and the floor, with the protocol's tick.")
    private boolean runBaselines;

    @Option(
            names = "--targets",
            description =
                    "Runs the scenarios that have targets, in place of SCENARIO, and compares them with release 0.4.0 and its frozen baselines.")
    private boolean runTargets;

    @Option(names = "--chart", paramLabel = "FILE", description = "Draws the comparison of the first seed as SVG.")
    private @Nullable Path chartFile;

    @Option(names = "--interval", description = "Also prints each run in intervals of this many seconds.")
    private int intervalSeconds;

    @Option(names = "--trace", description = "Prints a line for each simulated second to standard error.")
    private boolean trace;

    @Option(names = "--threads", description = "How many scenarios run at once.")
    private int threadCount = Math.min(8, Runtime.getRuntime().availableProcessors());

    @Spec
    private CommandSpec command;

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new WanBenchmark())
                .setCaseInsensitiveEnumValuesAllowed(true)
                .execute(arguments));
    }

    @Override
    public Integer call() throws IOException, InterruptedException, ExecutionException {
        var runs = new ArrayList<Callable<Optional<RunResult>>>();
        for (Scenario scenario : selectScenarios()) {
            seeds.forEach(seed -> runs.add(() -> run(scenario, seed)));
        }
        var results = new ArrayList<RunResult>();
        ExecutorService executor = Executors.newFixedThreadPool(threadCount);
        try {
            for (Future<Optional<RunResult>> future : executor.invokeAll(runs)) {
                future.get().ifPresent(results::add);
            }
        } finally {
            executor.shutdown();
        }
        command.commandLine()
                .getOut()
                .append(Report.format(results, intervalSeconds))
                .append(runTargets ? TargetTable.format(results) : "")
                .flush();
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
            List<Scenario> scenarios = runTargets
                    ? TargetTable.createScenarios()
                    : selectors.stream()
                            .flatMap(selector -> Scenarios.select(selector).stream())
                            .toList();
            scenarios.forEach(options::applyTo);
            if (runTargets && options.changesTraffic()) {
                throw new IllegalArgumentException(
                        "--targets takes no option that changes a scenario's traffic, rankings, links or timing");
            }
            ScenarioOptions.checkAtLeast("--threads", threadCount, 1);
            return scenarios;
        } catch (IllegalArgumentException e) {
            throw new ParameterException(command.commandLine(), e.getMessage(), e);
        }
    }

    private Optional<RunResult> run(Scenario scenario, long seed) {
        Consumer<String> log =
                line -> command.commandLine().getErr().println(scenario.name + " seed " + seed + ": " + line);
        long startNanos = System.nanoTime();
        try {
            RunResult result = new ProtocolRun(scenario, seed, trace ? log : line -> {}).run();
            if (runBaselines && (!runTargets || TargetTable.hasBaseline(scenario))) {
                result = result.withBaselines(BaselineRun.run(result, !runTargets));
            }
            log.accept("done in " + (System.nanoTime() - startNanos) / 1_000_000 + " ms");
            return Optional.of(result);
        } catch (IllegalStateException e) {
            log.accept("FAILED");
            e.printStackTrace(command.commandLine().getErr());
            return Optional.empty();
        }
    }
}
