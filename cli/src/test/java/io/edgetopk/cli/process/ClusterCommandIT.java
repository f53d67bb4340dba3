package io.edgetopk.cli.process;

import static io.edgetopk.cli.process.ProgramRun.startEdgetopk;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import io.edgetopk.cli.cluster.ClusterManifest;
import io.edgetopk.cli.cluster.ClusterManifest.Node;
import io.edgetopk.cli.cluster.Ports;
import io.edgetopk.client.ClientOptions;
import io.edgetopk.client.SiteClient;
import io.edgetopk.client.TopKReader;
import io.edgetopk.client.api.IngestAck;
import io.edgetopk.client.api.Json;
import io.edgetopk.client.api.TopK;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The {@code cluster} command as a script sees it: through cluster.json, signals and exit codes. */
class ClusterCommandIT {
    private static final ClientOptions OPTIONS =
            ClientOptions.builder().retryTimeout(ProgramRun.TIMEOUT).build();

    @TempDir
    private Path directory;

    @Test
    @Tag("system")
    void servesAtOnceStopsOnSigtermAndReopensOnOtherPortsWithMoreSites() throws Exception {
        long lastVersion;
        try (ProgramRun cluster = startCluster("--sites", 2, "--coordinators", 3, "--k", 2, "--base-port", 0)) {
            ClusterManifest manifest = waitForManifest(cluster);
            JsonNode json =
                    Json.MAPPER.readTree(directory.resolve("data/cluster.json").toFile());
            assertThat(json.at("/sites/0").fieldNames())
                    .toIterable()
                    .containsExactly("id", "url", "pid", "data_dir", "command");
            assertThat(listNodes(manifest)).extracting(Node::id).containsExactly("c1", "c2", "c3", "s1", "s2");
            var noRetries = ClientOptions.builder().retryTimeout(Duration.ZERO).build();
            assertThat(new TopKReader(
                                    manifest.coordinators().stream()
                                            .map(Node::url)
                                            .toList(),
                                    noRetries)
                            .getTopK()
                            .sites())
                    .extracting(TopK.Site::id)
                    .containsExactly("s1", "s2");

            sendKeys(manifest.sites().get(0), 1, "b\nb\nc\n");
            sendKeys(manifest.sites().get(1), 1, "a\na\nd\n");
            lastVersion = waitForRanking(manifest, 6, "a", "b").version();

            cluster.getProcess().destroy();
            cluster.waitForExit();
            assertThat(listNodes(manifest))
                    .allMatch(node -> ProcessHandle.of(node.pid()).isEmpty());
            assertThat(directory.resolve("data/cluster.json")).doesNotExist();
        }
        try (ProgramRun cluster = startCluster("--sites", 3, "--base-port", 0)) {
            ClusterManifest manifest = waitForManifest(cluster);
            assertThat(waitForRanking(manifest, 6, "a", "b").version()).isGreaterThan(lastVersion);
            assertThat(sendKeys(manifest.sites().get(0), 1, "b\nb\nc\n").duplicate())
                    .isTrue();

            sendKeys(manifest.sites().get(2), 1, "c\nc\n");
            waitForRanking(manifest, 8, "c", "a");
        }
    }

    @Test
    @Tag("system")
    void killedNodeStaysDownUntilItsCommandIsRun() throws Exception {
        try (ProgramRun cluster = startCluster("--sites", 1, "--coordinators", 1, "--base-port", 0)) {
            ClusterManifest manifest = waitForManifest(cluster);
            Node site = manifest.sites().get(0);
            sendKeys(site, 1, "a\n");

            ProcessHandle.of(site.pid()).orElseThrow().destroyForcibly();
            await().atMost(ProgramRun.TIMEOUT).until(() -> cluster.readStderr().contains("s1 exited"));
            assertThat(cluster.getProcess().children()).hasSize(1);

            try (var restarted = new ProgramRun(new ProcessBuilder(site.command()), directory)) {
                assertThat(sendKeys(site, 2, "b\nb\n").first()).isEqualTo(2);
                waitForRanking(manifest, 3, "b", "a");
                assertThat(restarted.getProcess().isAlive()).isTrue();
            }
        }
    }

    @Test
    @Tag("system")
    void refusesLockedDirectoriesAndUsedPortsWithoutHarmingTheRunningCluster() throws Exception {
        try (ProgramRun cluster = startCluster("--sites", 1, "--coordinators", 1, "--base-port", 0)) {
            ClusterManifest manifest = waitForManifest(cluster);
            sendKeys(manifest.sites().get(0), 1, "a\n");

            try (ProgramRun second = startCluster("--base-port", 0)) {
                assertThat(second.waitForError())
                        .contains("locked", directory.resolve("data").toString());
            }
            for (Node node : listNodes(manifest)) {
                assertThat(runNodeUntilError(node, "--listen", Ports.HOST + ":" + Ports.reserveFreeRange(1)))
                        .contains("locked", node.dataDir());
                assertThat(runNodeUntilError(
                                node, "--data-dir", directory.resolve(node.id()).toString()))
                        .containsIgnoringCase("address already in use")
                        .containsPattern(Ports.HOST + ":\\d+");
            }

            assertThat(ClusterManifest.read(directory.resolve("data"))).isEqualTo(manifest);
            sendKeys(manifest.sites().get(0), 2, "b\nb\n");
            waitForRanking(manifest, 3, "b", "a");
        }
    }

    @Test
    void namesThePortThatIsInUse() throws Exception {
        int basePort = Ports.reserveFreeRange(101);
        try (var socket = new ServerSocket(basePort + 100, 1, InetAddress.getLoopbackAddress());
                ProgramRun cluster = startCluster("--sites", 1, "--base-port", basePort)) {
            assertThat(cluster.waitForError()).contains(":" + socket.getLocalPort(), "in use");
        }
    }

    @Test
    void namesTheBadFlagOfItselfOrOfANode() throws Exception {
        try (ProgramRun cluster = startCluster("--sites", "many")) {
            assertThat(cluster.waitForError()).contains("--sites", "'many'");
            assertThat(cluster.readStderr()).hasLineCount(1);
        }
        try (ProgramRun cluster =
                startCluster("--sites", 1, "--coordinators", 1, "--base-port", 0, "--site-arg=--bogus")) {
            assertThat(cluster.waitForError()).contains("s1 exited with code 2", "--bogus");
        }
    }

    @Test
    void reopensWithoutTheRankingDefault() throws Exception {
        try (ProgramRun cluster = startCluster("--sites", 1, "--coordinators", 1, "--base-port", 0)) {
            String url =
                    "--url=" + waitForManifest(cluster).coordinators().get(0).url();
            ProgramRun.runEdgetopk(directory, "rankings", "delete", "default", url);
            cluster.getProcess().destroy();
            cluster.waitForExit();
        }
        try (ProgramRun cluster = startCluster("--base-port", 0)) {
            assertThat(sendKeys(waitForManifest(cluster).sites().get(0), 1, "a\n")
                            .watermark())
                    .isEqualTo(1);
        }
    }

    private ProgramRun startCluster(Object... options) throws IOException {
        return startEdgetopk(
                directory,
                Stream.concat(Stream.of("cluster", "--data-dir", "data"), Stream.of(options))
                        .toArray());
    }

    private ClusterManifest waitForManifest(ProgramRun cluster) throws IOException {
        Path file = directory.resolve("data/cluster.json");
        await().atMost(ProgramRun.TIMEOUT)
                .until(() -> Files.exists(file) || !cluster.getProcess().isAlive());
        assertThat(file).as("stderr: %s", cluster.readStderr()).exists();
        return ClusterManifest.read(file);
    }

    private String runNodeUntilError(Node node, String option, String value) throws IOException, InterruptedException {
        var command = new ArrayList<>(node.command());
        command.set(command.indexOf(option) + 1, value);
        try (var run = new ProgramRun(new ProcessBuilder(command), directory)) {
            return run.waitForError();
        }
    }

    private static IngestAck sendKeys(Node site, long sequence, String lines) throws IOException {
        return new SiteClient(site.url(), OPTIONS).send("test", sequence, lines.getBytes(UTF_8));
    }

    private static TopK waitForRanking(ClusterManifest manifest, long eventCount, String... expectedKeys) {
        var reader =
                new TopKReader(manifest.coordinators().stream().map(Node::url).toList(), OPTIONS);
        TopK answer = await().atMost(ProgramRun.TIMEOUT)
                .until(
                        reader::getTopK,
                        candidate -> candidate.sites().stream()
                                        .mapToLong(TopK.Site::watermark)
                                        .sum()
                                == eventCount);
        assertThat(answer.ranking()).extracting(TopK.Entry::key).containsExactly(expectedKeys);
        return answer;
    }

    private static List<Node> listNodes(ClusterManifest manifest) {
        return Stream.concat(manifest.coordinators().stream(), manifest.sites().stream())
                .toList();
    }
}
