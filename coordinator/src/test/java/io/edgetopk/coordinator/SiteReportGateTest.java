package io.edgetopk.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.edgetopk.client.api.TopK;
import java.io.IOException;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SiteReportGateTest {
    @TempDir
    Path directory;

    @ParameterizedTest
    @ValueSource(strings = {"c1", "c1,c2,c3"})
    void restoredGroupServesASiteThatHasNotReportedOnlyAfterTheTimeout(String idList) throws Exception {
        String[] ids = idList.split(",", -1);
        try (var cluster = new TestCoordinators(directory, ids)) {
            TestSite site = startCluster(cluster);
            for (String id : ids) {
                cluster.stopServer(id);
                copyDirectory(directory.resolve(id), directory.resolve(id + ".backup"));
            }
            for (String id : ids) {
                cluster.startServer(id);
            }
            site.addEvents("/a", 20);
            cluster.awaitAnswer("c1", "/v1/topk", answer -> getWatermark(answer) == 30);
            site.close();
            for (String id : ids) {
                cluster.stopServer(id);
                cluster.deleteDisk(id);
                Files.move(directory.resolve(id + ".backup"), directory.resolve(id));
            }
            for (String id : ids) {
                cluster.startServer(id);
            }

            TopK answer = cluster.awaitAnswer("c1", "/v1/topk/current", any -> true);

            assertThat(answer.sites().get(0).stale()).isTrue();
            assertThat(Stream.of(ids)
                            .map(id ->
                                    cluster.getReplica(id).findRecoveryAgeMs().orElse(0)))
                    .anyMatch(ageMs -> ageMs >= SiteReportGate.TIMEOUT_MS);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"/v1/rankings", "/metrics/rankings", "/metrics/rankings?ranking=default"})
    void countsOfAllRankingsAreServedOnlyAfterTheTimeout(String path) throws Exception {
        try (var cluster = new TestCoordinators(directory, "c1")) {
            startCluster(cluster).close();
            cluster.stopServer("c1");
            cluster.startServer("c1");

            assertThat(cluster.sendGet("c1", path).statusCode()).isEqualTo(200);

            assertThat(cluster.getReplica("c1").findRecoveryAgeMs().orElse(0))
                    .isGreaterThanOrEqualTo(SiteReportGate.TIMEOUT_MS);
        }
    }

    @Test
    void missingSitesAreVisibleWhileARankingIsWithheld() throws Exception {
        try (var cluster = new TestCoordinators(directory, "c1")) {
            startCluster(cluster).close();
            cluster.stopServer("c1");
            cluster.startServer("c1");

            var wasWithheld = new AtomicBoolean();
            await().atMost(TestCoordinators.TIMEOUT).pollInSameThread().until(() -> {
                assertThat(sendGetOnce(cluster, "/v1/sites").body()).doesNotContain("every replica has restarted");
                HttpResponse<String> response = sendGetOnce(cluster, "/v1/topk");
                if (response.body().contains("every replica has restarted")) {
                    assertThat(response.body()).contains("s1");
                    wasWithheld.set(true);
                }
                return response.statusCode() == 200;
            });
            assertThat(wasWithheld).isTrue();
        }
    }

    @Test
    void replicaThatRestartsAloneDoesNotWaitForASiteThatIsDown() throws Exception {
        try (var cluster = new TestCoordinators(directory, "c1", "c2", "c3")) {
            TestSite site = startCluster(cluster);
            List.of("c2", "c3").forEach(id -> cluster.awaitAnswer(id, "/v1/topk", any -> true));
            site.close();
            cluster.awaitAnswer(
                    "c1", "/v1/topk", answer -> answer.sites().get(0).stale());
            cluster.stopServer("c3");
            cluster.startServer("c3");
            HttpRequest request = cluster.createRequest("c3", "/v1/topk", TestCoordinators.READ_TOKEN)
                    .build();

            await().atMost(TestCoordinators.TIMEOUT)
                    .pollInterval(Duration.ofMillis(20))
                    .until(() -> {
                        var response = TestCoordinators.HTTP.send(request, HttpResponse.BodyHandlers.ofString());
                        assertThat(response.body()).doesNotContain("every replica has restarted");
                        return response.statusCode() == 200;
                    });
        }
    }

    private static HttpResponse<String> sendGetOnce(TestCoordinators cluster, String path)
            throws IOException, InterruptedException {
        return TestCoordinators.HTTP.send(
                cluster.createRequest("c1", path, TestCoordinators.READ_TOKEN).build(),
                HttpResponse.BodyHandlers.ofString());
    }

    private static TestSite startCluster(TestCoordinators cluster) throws IOException {
        cluster.sendPost("c1", "/v1/admin/init", "");
        TestSite site = cluster.connectSite("s1");
        site.addEvents("/a", 10);
        cluster.awaitAnswer("c1", "/v1/topk", answer -> getWatermark(answer) == 10);
        return site;
    }

    private static long getWatermark(TopK answer) {
        return answer.sites().stream().mapToLong(TopK.Site::watermark).sum();
    }

    private static void copyDirectory(Path source, Path target) throws IOException {
        try (Stream<Path> files = Files.walk(source)) {
            for (Path file : files.toList()) {
                Files.copy(file, target.resolve(source.relativize(file)));
            }
        }
    }
}
