package io.edgetopk.benchmarks.load;

import io.edgetopk.cli.load.CredentialOptions;
import io.edgetopk.cli.load.OutputOptions;
import io.edgetopk.cli.load.WorkloadOptions;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "feed",
        description = {
            "Send some sites their streams, and record the acknowledgements for `check`.",
            "All feeders of a run need the same --sites, --start-at and workload options."
        })
final class FeedCommand implements Callable<Integer> {
    @Option(names = "--site-urls", required = true, split = ",", paramLabel = "URL", description = "The sites to feed.")
    private List<URI> siteUrls;

    @Option(
            names = "--coordinator-urls",
            required = true,
            split = ",",
            paramLabel = "URL",
            description = "The coordinators. They are asked for the list of sites, before the run.")
    private List<URI> coordinatorUrls;

    @Option(names = "--sites", required = true, paramLabel = "N", description = "Number of sites in the whole cluster.")
    private int siteCount;

    @Option(
            names = "--start-at",
            required = true,
            paramLabel = "TIME",
            description = "Start of the run, such as 2027-01-08T12:00:00Z.")
    private Instant start;

    @Option(names = "--history", required = true, paramLabel = "FILE", description = "New file for the record.")
    private Path historyFile;

    @Option(names = "--resume", description = "Continue after the events that the sites hold, as after a power loss.")
    private boolean isResuming;

    @Option(
            names = "--interface",
            paramLabel = "NAME",
            description = "Record the IP bytes of this network interface, which must carry only these sites' links.")
    private @Nullable String interfaceName;

    @Mixin
    private WorkloadOptions workload = new WorkloadOptions();

    @Mixin
    private CredentialOptions credentials = new CredentialOptions();

    @Override
    public Integer call() throws IOException, InterruptedException {
        var feed = new RecordedRun.FeedSettings(
                siteCount, start, workload.getDuration(), isResuming, interfaceName, historyFile);
        return OutputOptions.getExitCode(
                RecordedRun.feedSites(workload.createSettings(siteUrls, coordinatorUrls, credentials), feed));
    }
}
