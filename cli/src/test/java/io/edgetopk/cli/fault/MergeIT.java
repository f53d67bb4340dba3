package io.edgetopk.cli.fault;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;
import static org.awaitility.Awaitility.await;

import io.edgetopk.cli.cluster.ClusterManifest;
import io.edgetopk.cli.cluster.ClusterSettings;
import io.edgetopk.cli.cluster.LocalCluster;
import io.edgetopk.cli.process.ProgramRun;
import io.edgetopk.client.AdminClient;
import io.edgetopk.client.ClientOptions;
import io.edgetopk.client.SiteClient;
import io.edgetopk.client.TopKReader;
import io.edgetopk.client.api.IngestAck;
import io.edgetopk.client.api.Json;
import io.edgetopk.client.api.PeriodAnswer;
import io.edgetopk.client.api.TopK;
import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("system")
class MergeIT {
    private static final int COLD_KEY_COUNT = 200_000;

    @TempDir
    Path directory;

    private FaultCluster cluster;
    private long nextSequence;

    @Test
    void retiredSiteCountsOnceAndNoLongerBlocksANearTie() throws Exception {
        ClusterSettings settings = ClusterSettings.builder(directory.resolve("cluster"))
                .siteCount(2)
                .coordinatorCount(1)
                .mirrorCount(1)
                .k(3)
                .basePort(0)
                .build();
        try (var started = new FaultCluster(settings, false, UnaryOperator.identity())) {
            cluster = started;
            sendKeys("s1", "a\n".repeat(3000) + "b\n".repeat(2000) + "c\n".repeat(1000));
            waitForAnswer(answer -> answer.ranking().size() == 3);
            sendKeys(
                    "s1",
                    IntStream.range(0, COLD_KEY_COUNT)
                            .mapToObj(index -> "cold" + index + "\n")
                            .collect(Collectors.joining()));
            waitForAnswer(answer -> answer.sites().get(0).watermark() == 6000 + COLD_KEY_COUNT);
            cluster.killNodes(List.of("s1"));
            waitForAnswer(answer -> !answer.sites().get(0).reachable());
            cluster.runAdminCommand("c1", "sites", "retire", "s1");
            // Only the one event of cold7 at s1 lifts it above the key that wins their tie.
            sendKeys("s2", "cold7\n".repeat(5000) + "an\n".repeat(5000));
            waitForAnswer(answer -> answer.status() == TopK.Status.BLOCKED);

            Object[] command = {
                "merge",
                "--url",
                cluster.getSpec("s2").url(),
                cluster.getSpec("s1").dataDirectory()
            };
            try (ProgramRun interrupted = ProgramRun.startEdgetopk(directory, command)) {
                await().atMost(ProgramRun.TIMEOUT)
                        .pollInterval(Duration.ofMillis(5))
                        .until(() -> countStagedBytes() > 300_000);
                cluster.killNodes(List.of("s2"));
                interrupted.getProcess().destroyForcibly().waitFor();
            }
            cluster.restartNodes(List.of("s2"));
            assertThat(ProgramRun.runEdgetopk(directory, command)).contains("counts the 206000 events");
            // The mirror must have the merge too.
            cluster.killNodes(List.of("s2"));
            cluster.removeData("s2");
            cluster.restartNodes(List.of("s2"));
            assertThat(ProgramRun.runEdgetopk(directory, command)).contains("already counts");
            sendKeys("s2", "b\n");

            TopK answer = waitForAnswer(latest ->
                    latest.status() == TopK.Status.LIVE && latest.sites().get(1).watermark() == 10_001);
            assertThat(answer.ranking()).extracting(TopK.Entry::key).containsExactly("cold7", "an", "a");
            assertThat(3000L)
                    .isBetween(
                            answer.ranking().get(2).countMin(),
                            answer.ranking().get(2).countMax());
            assertThat(answer.sites().get(0).mergedInto()).isEqualTo("s2");
            assertThat(answer.sites().get(0).watermark()).isEqualTo(6000 + COLD_KEY_COUNT);

            TopK ownAnswer = await().atMost(ProgramRun.TIMEOUT)
                    .ignoreExceptions()
                    .until(
                            () -> cluster.fetchResource("s2", "/v1/topk", TopK.class),
                            latest -> latest.sites().get(0).watermark() == 10_001);
            assertThat(ownAnswer.total()).isEqualTo(10_001 + 6000 + COLD_KEY_COUNT);
            assertThat(ownAnswer.sites())
                    .as("the receiver's own answer names every log that it counts")
                    .extracting(TopK.Site::id, TopK.Site::watermark, TopK.Site::mergedInto)
                    .containsExactly(tuple("s2", 10_001L, null), tuple("s1", 6000L + COLD_KEY_COUNT, "s2"));

            checkMergedSiteCannotReturnFromItsMirror();
        }
    }

    @Test
    void waitingPeriodGetsTheMergedEventsUpToTheFirstLateOne() throws Exception {
        ClusterSettings settings = ClusterSettings.builder(directory.resolve("cluster"))
                .siteCount(3)
                .coordinatorCount(1)
                .basePort(0)
                .build();
        try (var started = new FaultCluster(settings, false, UnaryOperator.identity())) {
            cluster = started;
            cluster.waitForLeader();
            waitForAnswer(answer -> answer.sites().size() == 3 && answer.status() == TopK.Status.LIVE);
            cluster.killNodes(List.of("s3")); // The period waits for this site.
            Instant end = Instant.now().plusSeconds(30).truncatedTo(ChronoUnit.SECONDS);
            Instant eventTime = end.minusSeconds(1);
            String zone = ZoneOffset.ofTotalSeconds(3600 - (int) (end.getEpochSecond() % 3600))
                    .getId();
            new AdminClient(cluster.getUrls(List.of("c1")), ClientOptions.createDefault())
                    .put(
                            "/v1/admin/rankings/hourly",
                            Map.of("window", "hour", "grace", "0s", "time_zone", zone),
                            Map.class);
            long onTimeCount = sendTimedEvents("s2", eventTime, 20).isBefore(end) ? 20 : 0;
            await().atMost(ProgramRun.TIMEOUT).until(() -> Instant.now().isAfter(end.plusSeconds(1)));
            sendTimedEvents("s2", eventTime, 50);
            cluster.killNodes(List.of("s2"));
            interruptInstallation(cluster.getSpec("s2").dataDirectory());

            ProgramRun.runEdgetopk(
                    directory,
                    "merge",
                    "--url",
                    cluster.getSpec("s1").url(),
                    cluster.getSpec("s2").dataDirectory());
            cluster.runAdminCommand("c1", "sites", "retire", "s2");
            cluster.restartNodes(List.of("s3"));

            String path = "/v1/rankings/hourly/history?period=" + eventTime;
            TopK closed = await().atMost(ProgramRun.TIMEOUT)
                    .ignoreExceptionsInstanceOf(IOException.class)
                    .until(() -> cluster.fetchResource("c1", path, PeriodAnswer.class), PeriodAnswer::isFinal)
                    .answer();
            assertThat(closed.excludedSites()).isEmpty();
            assertThat(closed.total()).isEqualTo(onTimeCount);
            assertThat(closed.sites().get(1).mergedInto()).isEqualTo("s1");
            assertThat(closed.sites().get(1).watermark()).isEqualTo(onTimeCount);
            try (ProgramRun second = ProgramRun.startEdgetopk(
                    directory,
                    "merge",
                    "--url",
                    cluster.getSpec("s3").url(),
                    cluster.getSpec("s2").dataDirectory())) {
                assertThat(second.waitForError()).contains("is merged into site s1");
            }
        }
        try (LocalCluster reopened = LocalCluster.start(settings)) {
            assertThat(reopened.getManifest().sites())
                    .extracting(ClusterManifest.Node::id)
                    .containsExactly("s1", "s3");
        }
    }

    /** Leaves the files as a crash does in the last phase of installing a mirror's copy. */
    private static void interruptInstallation(Path dataDirectory) throws IOException {
        try (DirectoryStream<Path> snapshots = Files.newDirectoryStream(dataDirectory, "snapshot-*")) {
            for (Path snapshot : snapshots) {
                Files.move(snapshot, snapshot.resolveSibling("staged-" + snapshot.getFileName()));
            }
        }
        Files.createFile(dataDirectory.resolve("install-rename"));
    }

    /** Returns when the site saved the events. */
    private Instant sendTimedEvents(String siteId, Instant time, int count) throws Exception {
        HttpRequest request = HttpRequest.newBuilder(
                        cluster.getSpec(siteId).url().resolve("/v1/events?time_field=time"))
                .header("Content-Type", "application/x-ndjson")
                .POST(HttpRequest.BodyPublishers.ofString(
                        "{\"key\":\"a\",\"time\":\"%s\"}\n".formatted(time).repeat(count)))
                .build();
        String body = HttpClient.newHttpClient()
                .send(request, HttpResponse.BodyHandlers.ofString())
                .body();
        return Instant.ofEpochMilli(Json.MAPPER.readValue(body, IngestAck.class).timeMs());
    }

    private void checkMergedSiteCannotReturnFromItsMirror() throws IOException {
        cluster.removeData("s1");
        cluster.restartNodes(List.of("s1"));
        await().atMost(ProgramRun.TIMEOUT)
                .ignoreExceptionsInstanceOf(IOException.class)
                .untilAsserted(() -> assertThat(cluster.fetchResource("s1", "/v1/status", Map.class)
                                .get("not_ready_reason"))
                        .asString()
                        .contains("is merged into another site"));
        sendKeys("s2", "b\n");
        waitForAnswer(latest ->
                latest.status() == TopK.Status.LIVE && latest.sites().get(1).watermark() == 10_002);
    }

    /** The log is preallocated by at most 256 KiB. */
    private long countStagedBytes() {
        return cluster.getSpec("s2")
                .dataDirectory()
                .resolve("log-0000000000000000")
                .toFile()
                .length();
    }

    private void sendKeys(String siteId, String lines) throws IOException {
        new SiteClient(cluster.getSpec(siteId).url(), ClientOptions.createDefault())
                .send("test-" + nextSequence++, 1, lines.getBytes(UTF_8));
    }

    private TopK waitForAnswer(Predicate<TopK> condition) {
        var reader = new TopKReader(cluster.getUrls(List.of("c1")), ClientOptions.createDefault());
        return await().atMost(ProgramRun.TIMEOUT)
                .ignoreExceptionsInstanceOf(IOException.class)
                .until(reader::getTopK, condition);
    }
}
