package io.edgetopk.benchmarks.load;

import io.edgetopk.cli.load.ReportOptions;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(name = "check", description = "Merge the records of `feed` and `read`, and check every answer.")
final class CheckCommand implements Callable<Integer> {
    @Spec
    private CommandSpec spec;

    @Parameters(arity = "1..*", paramLabel = "FILE", description = "The history files of all feeders and readers.")
    private List<Path> historyFiles;

    @Option(
            names = "--ranking",
            split = ",",
            paramLabel = "NAME",
            description = "Check only these rankings. Default: all.")
    private List<String> rankingNames = new ArrayList<>();

    @Option(
            names = "--clock-skew",
            paramLabel = "DURATION",
            description = "Largest difference between the machines' clocks. Default: 50ms.")
    private Duration clockSkew = Duration.ofMillis(50);

    @Option(
            names = "--threads",
            paramLabel = "N",
            description = "Threads that replay the streams; each takes 8 bytes a key. Default: one for each core.")
    private int threadCount = Runtime.getRuntime().availableProcessors();

    @Mixin
    private ReportOptions report = new ReportOptions();

    @Override
    public Integer call() throws IOException {
        if (threadCount < 1) {
            throw new ParameterException(spec.commandLine(), "--threads=" + threadCount + " must be at least 1");
        }
        return report.printReport(
                MergedHistory.analyzeFiles(
                        historyFiles,
                        name -> rankingNames.isEmpty() || rankingNames.contains(name),
                        report.createSettings(clockSkew),
                        threadCount),
                spec.commandLine().getOut());
    }
}
