package io.edgetopk.benchmarks.load;

import io.edgetopk.benchmarks.readload.ReadLoad;
import io.edgetopk.benchmarks.readload.ReadLoadReport;
import io.edgetopk.benchmarks.readload.ReadLoadSettings;
import io.edgetopk.cli.ConnectionOptions;
import io.edgetopk.cli.load.OutputOptions;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
        name = "query",
        description = {
            "Load the coordinators with requests on a fixed schedule and with stream readers.",
            "The exit code is 1 if a read failed, a version went back or a stream missed the last version."
        })
final class QueryCommand implements Callable<Integer> {
    @Spec
    private CommandSpec spec;

    @Option(
            names = "--coordinator-urls",
            required = true,
            split = ",",
            paramLabel = "URL",
            description = "The coordinators. Connections are spread evenly over them.")
    private List<URI> coordinatorUrls;

    @Option(names = "--rate", paramLabel = "N", description = "Requests per second, or 0. Default: 10000.")
    private int requestsPerSecond = 10_000;

    @Option(names = "--connections", paramLabel = "N", description = "Connections for the requests. Default: 300.")
    private int connectionCount = 300;

    @Option(names = "--no-gzip", description = "Request uncompressed answers.")
    private boolean isUncompressed;

    @Option(names = "--summary", description = "Request answers with sites=summary.")
    private boolean requestsSummary;

    @Option(names = "--streams", paramLabel = "N", description = "Stream readers, or 0. Default: 1000.")
    private int streamCount = 1000;

    @Option(names = "--warmup", paramLabel = "DURATION", description = "Unmeasured time at the start. Default: 10s.")
    private Duration warmup = Duration.ofSeconds(10);

    @Option(names = "--duration", paramLabel = "DURATION", description = "Measured time. Default: 60s.")
    private Duration duration = Duration.ofSeconds(60);

    @Mixin
    private OutputOptions output = new OutputOptions();

    @Mixin
    private ConnectionOptions connection = new ConnectionOptions();

    @Override
    public Integer call() throws IOException, InterruptedException {
        ReadLoadReport report = ReadLoad.run(new ReadLoadSettings(
                coordinatorUrls,
                connection.readToken(),
                connection.getCaFile(),
                warmup,
                duration,
                requestsPerSecond,
                connectionCount,
                !isUncompressed,
                requestsSummary,
                streamCount));
        output.printReport(report, report.formatLines(), spec.commandLine().getOut());
        return OutputOptions.getExitCode(report.isPassed());
    }
}
