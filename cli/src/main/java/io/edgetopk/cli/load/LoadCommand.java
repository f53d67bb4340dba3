package io.edgetopk.cli.load;

import io.edgetopk.cli.cluster.ClusterManifest;
import io.edgetopk.workload.load.LoadRun;
import io.edgetopk.workload.load.LoadSettings;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

@Command(
        name = "load",
        description = {
            "Replay a seeded workload on a running cluster and check every answer.",
            "Nodes may fail during the run. The exit code is 1 if a promise was broken."
        })
public final class LoadCommand implements Callable<Integer> {
    private static final Logger LOG = LoggerFactory.getLogger(LoadCommand.class);
    private static final Duration PROGRESS_INTERVAL = Duration.ofSeconds(10);

    @Spec
    private CommandSpec spec;

    @Option(
            names = "--cluster",
            paramLabel = "PATH",
            description = "The cluster.json of a local cluster, or its data directory.")
    private @Nullable Path clusterPath;

    @Option(names = "--site-urls", split = ",", paramLabel = "URL", description = "The sites, instead of --cluster.")
    private @Nullable List<URI> siteUrls;

    @Option(
            names = "--coordinator-urls",
            split = ",",
            paramLabel = "URL",
            description = "The coordinators, instead of --cluster.")
    private @Nullable List<URI> coordinatorUrls;

    @Mixin
    private WorkloadOptions workload = new WorkloadOptions();

    @Mixin
    private ReportOptions report = new ReportOptions();

    @Mixin
    private CredentialOptions credentials = new CredentialOptions();

    @Override
    public Integer call() throws IOException, InterruptedException {
        try (LoadRun run = LoadRun.start(createSettings(), report.createSettings(Duration.ZERO))) {
            Duration elapsed = Duration.ZERO;
            while (elapsed.compareTo(workload.getDuration()) < 0 && !run.hasFailed()) {
                elapsed = elapsed.plus(PROGRESS_INTERVAL);
                run.waitUntilElapsed(elapsed.compareTo(workload.getDuration()) < 0 ? elapsed : workload.getDuration());
                LOG.info(
                        "Status {}; {} versions checked, {} violations",
                        run.getLatestAnswer().status(),
                        run.getCheckedVersionCount(),
                        run.getViolations().size());
            }
            return report.printReport(run.finish(), spec.commandLine().getOut());
        }
    }

    private LoadSettings createSettings() throws IOException {
        if (clusterPath != null && siteUrls == null && coordinatorUrls == null) {
            ClusterManifest manifest = ClusterManifest.read(clusterPath);
            return workload.createSettings(getUrls(manifest.sites()), getUrls(manifest.coordinators()), credentials);
        } else if (clusterPath == null && siteUrls != null && coordinatorUrls != null) {
            return workload.createSettings(siteUrls, coordinatorUrls, credentials);
        }
        throw new ParameterException(
                spec.commandLine(), "give either --cluster, or both --site-urls and --coordinator-urls");
    }

    static List<URI> getUrls(List<ClusterManifest.Node> nodes) {
        return nodes.stream().map(ClusterManifest.Node::url).toList();
    }
}
