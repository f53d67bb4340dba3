package io.edgetopk.benchmarks.load;

import io.edgetopk.cli.ConnectionOptions;
import io.edgetopk.cli.load.OutputOptions;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "read", description = "Record the answers of all coordinators for `check`.")
final class ReadCommand implements Callable<Integer> {
    @Option(
            names = "--coordinator-urls",
            required = true,
            split = ",",
            paramLabel = "URL",
            description = "The coordinators.")
    private List<URI> coordinatorUrls;

    @Option(
            names = "--duration",
            required = true,
            paramLabel = "DURATION",
            description = "Time for which to read. It must end after the last event has been counted.")
    private Duration duration;

    @Option(names = "--history", required = true, paramLabel = "FILE", description = "New file for the record.")
    private Path historyFile;

    @Mixin
    private ConnectionOptions connection = new ConnectionOptions();

    @Override
    public Integer call() throws IOException, InterruptedException {
        return OutputOptions.getExitCode(
                RecordedRun.readAnswers(coordinatorUrls, connection::createBuilder, duration, historyFile));
    }
}
