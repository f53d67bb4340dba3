package io.edgetopk.cli.client;

import static io.edgetopk.cli.client.TestCluster.awaitCondition;
import static org.assertj.core.api.Assertions.assertThat;

import io.edgetopk.cli.process.ProgramRun;
import io.edgetopk.client.AdminClient;
import io.edgetopk.client.ClientOptions;
import io.edgetopk.client.api.Json;
import io.edgetopk.client.api.TopK;
import java.io.BufferedWriter;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ShipAndTopIT {
    @TempDir
    private Path directory;

    private TestCluster cluster;
    private String siteUrl;

    @BeforeEach
    void startCluster() throws Exception {
        cluster = new TestCluster(directory, 1, 1, 0);
        siteUrl = cluster.getUrl("s1").toString();
    }

    @AfterEach
    void stopCluster() {
        cluster.close();
    }

    @Test
    void countsEachLineOnceAcrossKillsOfTheShipperAndTheSite() throws Exception {
        var expected = new HashMap<String, Integer>();
        try (BufferedWriter writer = Files.newBufferedWriter(directory.resolve("keys"))) {
            for (int i = 0; i < 1_000_000; i++) {
                String key = "/a/key/of/about/sixty-four/bytes/that/fills/many/batches/" + i % 97;
                writer.write(key + "\n");
                expected.merge(key, 1, Integer::sum);
            }
        }
        for (int round = 0; round < 4; round++) {
            long watermark = cluster.getWatermark("s1");
            try (ProgramRun ship = startShip("--format=keys", "keys")) {
                awaitCondition()
                        .pollInterval(Duration.ofMillis(2))
                        .until(() -> cluster.getWatermark("s1") > watermark
                                || !ship.getProcess().isAlive());
                if (round == 1) {
                    cluster.killNode("s1");
                    cluster.restartNode("s1");
                }
            }
        }
        try (ProgramRun ship = startShip("--format=keys", "keys")) {
            assertThat(ship.waitForSuccess()).contains("lines that were shipped to this site before");
        }
        cluster.assertCounts(expected);
    }

    @Test
    void topPrintsAndWatchesASitesOwnRanking() throws Exception {
        cluster.addEvents("s1", Map.of("/first", 2));
        assertThat(ProgramRun.runEdgetopk(directory, "top", "--url", siteUrl, "--retry-timeout=2m"))
                .containsPattern("2 .*/first");

        try (ProgramRun watch =
                ProgramRun.startEdgetopk(directory, "top", "--url", siteUrl, "--watch", "--output=csv")) {
            watch.waitForStdout("/first");
            cluster.addEvents("s1", Map.of("/second", 3));
            watch.waitForStdout("/second");
        }
    }

    @Test
    void finishesAFollowedPatternWithoutFollowing() throws Exception {
        Files.writeString(directory.resolve("first.keys"), "/a\n");
        try (ProgramRun ship = startShip("--format=keys", "*.keys")) {
            assertThat(ship.waitForError()).contains("*.keys", "no such file");
        }
        try (ProgramRun ship = startShip("--follow", "--format=keys", "*.keys")) {
            cluster.assertCounts(Map.of("/a", 1));
            ship.getProcess().destroy();
            ship.waitForExit();
        }
        Files.writeString(directory.resolve("second.keys"), "/b\n");
        try (ProgramRun ship = startShip("--format=keys", "*.keys")) {
            ship.waitForSuccess();
        }
        cluster.assertCounts(Map.of("/a", 1, "/b", 1));
        var site = new AdminClient(List.of(cluster.getUrl("s1")), ClientOptions.createDefault());
        assertThat(site.get("/v1/senders", Object.class).toString()).isEqualTo("{lagging_senders=0, senders=[]}");
    }

    @Test
    void shipperMetricsFollowTheHttpRulesOfANode() throws Exception {
        String token = "0123456789abcdef";
        Files.writeString(directory.resolve("log"), "/a\n");
        Files.writeString(directory.resolve("read.token"), token);
        int port = TestCluster.findFreePort();
        try (ProgramRun ship = startShip("--format=keys", "--metrics-listen=0.0.0.0:" + port, "log")) {
            assertThat(ship.waitForError()).contains("refusing to serve HTTP", "--allow-insecure-http");
        }
        try (ProgramRun unusedShip = startShip(
                "--follow",
                "--format=keys",
                "--metrics-listen=127.0.0.1:" + port,
                "--read-token-file=read.token",
                "log")) {
            cluster.assertCounts(Map.of("/a", 1));
            var request = HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + port + "/metrics"));
            HttpClient client = HttpClient.newHttpClient();
            assertThat(client.send(request.build(), BodyHandlers.discarding()).statusCode())
                    .isEqualTo(401);
            request.header("Authorization", "Bearer " + token);
            assertThat(client.send(request.build(), BodyHandlers.discarding()).statusCode())
                    .isEqualTo(200);
        }
    }

    @Test
    @Tag("system")
    void followsAJsonLogAndPrintsHostileKeysAsText() throws Exception {
        Files.writeString(directory.resolve("log"), """
                {"host": "=cmd", "uri": "/é,\\"\\u001b[2J\\u200b"}
                not JSON
                """);
        String key = "=cmd/é,\"\033[2J\u200b";
        String metricsAddress = "127.0.0.1:" + TestCluster.findFreePort();
        try (ProgramRun ship = startShip(
                "--follow", "--format", "JSON", "--key-field", "host,uri", "--metrics-listen", metricsAddress, "log")) {
            cluster.assertCounts(Map.of(key, 1));
            var request = HttpRequest.newBuilder(URI.create("http://" + metricsAddress + "/metrics"))
                    .build();
            awaitCondition()
                    .untilAsserted(() -> assertThat(HttpClient.newHttpClient()
                                    .send(request, BodyHandlers.ofString())
                                    .body())
                            .contains(
                                    "edgetopk_ship_counted_lines_total 1.0", "edgetopk_ship_rejected_lines_total 1.0"));
            try (ProgramRun second = startShip("--follow", "--format=keys", "log")) {
                assertThat(second.waitForError()).contains("another process is shipping");
            }
            ship.getProcess().destroy();
            ship.waitForExit();
            assertThat(ship.readStdout())
                    .isEqualTo(
                            "2 lines read: 1 counted, 1 rejected\n  1 rejected: not a single valid JSON object on one line\n");
            assertThat(ship.readStderr()).contains("log:2: rejected");
        }
        var site = new AdminClient(List.of(cluster.getUrl("s1")), ClientOptions.createDefault());
        awaitCondition()
                .until(() -> site.get("/v1/senders", Object.class).toString().matches(".*/log, lagging=true.*"));
        try (ProgramRun rest = startShip("--format", "JSON", "--key-field", "host,uri", "log")) {
            rest.waitForExit();
        }
        assertThat(site.get("/v1/senders", Object.class).toString()).isEqualTo("{lagging_senders=0, senders=[]}");
        assertThat(runTop("table")).endsWith("    1      1 100.00%  =cmd/é,\"\\x1B[2J\\u{200B}\n");
        assertThat(runTop("csv")).contains("\n1,\"'=cmd/é,\"\"\\x1B[2J\\u{200B}\",1,1,");
        String json = runTop("json");
        assertThat(json).matches("\\p{Print}+\n");
        assertThat(Json.MAPPER.readValue(json, TopK.class).ranking()).containsExactly(new TopK.Entry(1, key, 1, 1));
    }

    @Test
    @Tag("system")
    void watchesAcrossARestartOfTheCoordinator() throws Exception {
        try (ProgramRun top = ProgramRun.startEdgetopk(directory, "top", "--watch", "--url", cluster.getUrl("c1"))) {
            top.waitForStdout("No events yet.");
            cluster.killNode("c1");
            top.waitForStdout("DISCONNECTED");
            cluster.restartNode("c1");
            cluster.addEvents("s1", Map.of("/after", 3));
            top.waitForStdout("3 100.00%  /after");
        }
    }

    @Test
    @Tag("system")
    void needsTheCaAndTheTokenOfASecuredSite() throws Exception {
        Path tokenFile = Files.writeString(directory.resolve("token"), "ingest-token-of-the-test\r\n");
        Files.writeString(directory.resolve("keys"), "/a\n");
        cluster.killNode("s1");
        cluster.restartNode("s1", "--https", "--ingest-token-file=" + tokenFile);
        siteUrl = siteUrl.replace("http:", "https:");
        String caOption = "--ca-file=" + cluster.getCaFile();
        try (ProgramRun ship = startShip("--token-file=token", "--format=keys", "keys")) {
            assertThat(ship.waitForError()).contains("certificate is not trusted");
        }
        try (ProgramRun ship = startShip(caOption, "--format=keys", "keys")) {
            assertThat(ship.waitForError()).contains("HTTP 401");
        }
        try (ProgramRun ship = startShip(caOption, "--token-file=token", "--format=keys", "keys")) {
            ship.waitForSuccess();
        }
        cluster.assertCounts(Map.of("/a", 1));
    }

    private String runTop(String output) throws IOException, InterruptedException {
        return ProgramRun.runEdgetopk(
                directory, "top", "--url", cluster.getUrl("c1"), "--output", output, "--retry-timeout", "1m");
    }

    private ProgramRun startShip(Object... arguments) throws IOException {
        Stream<Object> options = Stream.of("ship", "--url", siteUrl, "--state-dir", "state", "--retry-timeout", "2m");
        return ProgramRun.startEdgetopk(
                directory, Stream.concat(options, Stream.of(arguments)).toArray());
    }
}
