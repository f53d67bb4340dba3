package io.edgetopk.benchmarks.load;

import static org.assertj.core.api.Assertions.assertThat;

import io.edgetopk.cli.cluster.ClusterManifest;
import io.edgetopk.cli.cluster.ClusterSettings;
import io.edgetopk.cli.cluster.LocalCluster;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("system")
class LoadToolsTest {
    @TempDir
    private Path directory;

    @Test
    void checksTheMergedRecordsOfSeparateFeedersAndLoadsTheReadApi() throws Exception {
        ClusterSettings settings = ClusterSettings.builder(directory.resolve("data"))
                .siteCount(2)
                .coordinatorCount(1)
                .basePort(0)
                .build();
        try (LocalCluster cluster = LocalCluster.start(settings)) {
            ClusterManifest manifest = cluster.getManifest();
            String coordinators =
                    "--coordinator-urls=" + manifest.coordinators().get(0).url();
            Instant start = Instant.now();
            List<CompletableFuture<String>> feeders = manifest.sites().stream()
                    .map(site -> startFeeder(site, coordinators, start))
                    .toList();
            runTool(0, "read", coordinators, "--duration=10s", "--history=" + getFile("during"));
            feeders.forEach(CompletableFuture::join);
            runTool(0, "read", coordinators, "--duration=6s", "--history=" + getFile("after"));

            assertThat(runTool(0, "query", coordinators, "--rate=20", "--streams=5", "--warmup=1s", "--duration=2s"))
                    .contains("Requests     40 answers", "PASSED");
        }

        assertThat(runTool(0, "check", getFile("s1"), getFile("s2"), getFile("during"), getFile("after")))
                .contains("PASSED");
        assertThat(runTool(1, "check", getFile("s1"), getFile("after"))).contains("P1: ", "site=s2", "FAILED");
    }

    private CompletableFuture<String> startFeeder(ClusterManifest.Node site, String coordinators, Instant start) {
        return CompletableFuture.supplyAsync(
                () -> runTool(
                        0,
                        "feed",
                        "--site-urls=" + site.url(),
                        coordinators,
                        "--sites=2",
                        "--start-at=" + start,
                        "--duration=12s",
                        "--rate=2000",
                        "--workload=flash-crowd",
                        "--flash-start=2s",
                        "--history=" + getFile(site.id())),
                task -> new Thread(task).start());
    }

    private String getFile(String name) {
        return directory.resolve(name + ".gz").toString();
    }

    private static String runTool(int expectedExitCode, String... arguments) {
        var output = new StringWriter();
        var writer = new PrintWriter(output, true);
        int exitCode =
                LoadTools.createCommandLine().setOut(writer).setErr(writer).execute(arguments);
        assertThat(exitCode).as(output.toString()).isEqualTo(expectedExitCode);
        return output.toString();
    }
}
