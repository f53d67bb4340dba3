package io.edgetopk.cli.process;

import static io.edgetopk.cli.process.ProgramRun.runEdgetopk;
import static io.edgetopk.cli.process.ProgramRun.startEdgetopk;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.edgetopk.cli.cluster.ClusterManifest;
import io.edgetopk.cli.cluster.ClusterSettings;
import io.edgetopk.cli.cluster.LocalCluster;
import io.edgetopk.client.api.Json;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LoadCommandIT {
    @TempDir
    private Path directory;

    @Test
    @Tag("system")
    void checksEveryAnswerContinuesItsOwnStreamsAndRefusesOtherEvents() throws Exception {
        try (LocalCluster cluster = startCluster()) {
            JsonNode report = Json.MAPPER.readTree(runEdgetopk(
                    directory, "load", "--cluster=data", "--workload=ties", "--duration=3s", "--output=json"));
            assertThat(report.get("passed").asBoolean()).isTrue();
            assertThat(report.get("checked_version_count").asLong()).isGreaterThan(1);
            assertThat(report.at("/summary/wan_byte_count").asLong()).isPositive();

            assertThat(runEdgetopk(
                            directory,
                            "load",
                            "--site-urls=" + joinUrls(cluster.getManifest().sites()),
                            "--coordinator-urls="
                                    + joinUrls(cluster.getManifest().coordinators()),
                            "--workload=ties",
                            "--duration=2s"))
                    .contains("PASSED");

            try (ProgramRun otherSeed =
                    startEdgetopk(directory, "load", "--cluster=data", "--workload=ties", "--seed=2")) {
                assertThat(otherSeed.waitForError()).contains("events that this workload does not account for");
            }
        }
    }

    @Test
    @Tag("system")
    void demoShowsTheRankingAndItsCheckedResult() throws Exception {
        assertThat(runEdgetopk(directory, "demo", "--duration=5s", "--sites=2", "--rate=5000"))
                .contains(
                        "Dashboard  http://127.0.0.1:",
                        "Last minute",
                        ".bin",
                        "Ranking      last-minute",
                        "Forwarding",
                        "PASSED",
                        "18000  39.88%  203.0.113.7");
    }

    private LocalCluster startCluster() throws IOException, InterruptedException {
        return LocalCluster.start(ClusterSettings.builder(directory.resolve("data"))
                .siteCount(2)
                .coordinatorCount(1)
                .basePort(0)
                .build());
    }

    private static String joinUrls(List<ClusterManifest.Node> nodes) {
        return nodes.stream().map(node -> node.url().toString()).collect(joining(","));
    }
}
