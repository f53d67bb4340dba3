package io.edgetopk.benchmarks.ingest;

import io.edgetopk.benchmarks.ClusterOptions;
import io.edgetopk.client.AdminClient;
import io.edgetopk.client.ClientOptions;
import io.edgetopk.client.api.Admin;
import io.edgetopk.client.api.RecordRetention;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Option;

/** Starts the processes of an ingest benchmark. */
final class LaunchOptions extends ClusterOptions {
    @Option(
            names = "--retain",
            split = ",",
            paramLabel = "FIELD",
            description = "Make the site retain these fields of its records.")
    private List<String> retainedFields = List.of();

    SiteProcess startSite(int k, int mirrorCount, String... clusterArguments) throws IOException, InterruptedException {
        var arguments = new ArrayList<>(List.of("--sites=1", "--coordinators=1", "--k=" + k));
        arguments.addAll(List.of(clusterArguments));
        if (mirrorCount > 0) { // The baseline version has no such option.
            arguments.add("--mirrors=" + mirrorCount);
        }
        var site = new SiteProcess(startCluster(arguments));
        if (!retainedFields.isEmpty()) {
            new AdminClient(List.of(site.getCoordinatorUrl()), ClientOptions.createDefault())
                    .put("/v1/admin/records", new RecordRetention(null, retainedFields, "4GiB"), Admin.Result.class);
        }
        return site;
    }

    /** The process is stopped when this JVM exits, at the latest. */
    Process startShip(SiteProcess site, Path stateDirectory, String... arguments) throws IOException {
        var command = new ArrayList<>(List.of(
                getLauncher().toString(),
                "ship",
                "--url=" + site.getSiteUrl(),
                "--state-dir=" + stateDirectory,
                "--log-level=warn"));
        command.addAll(List.of(arguments));
        Process ship = new ProcessBuilder(command)
                .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start();
        Runtime.getRuntime().addShutdownHook(new Thread(ship::destroy));
        return ship;
    }
}
