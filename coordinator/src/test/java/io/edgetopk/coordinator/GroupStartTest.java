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
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a group of real replicas serves after all of them have started again. */
class GroupStartTest {
    private static final String WAIT_MESSAGE = "wait for a majority of the sites";

    @TempDir
    Path directory;

    /** The backup is too recent for the sites to show the rollback, so only the replicas' records do. */
    @ParameterizedTest
    @ValueSource(strings = {"c1", "c1,c2,c3"})
    void restoredGroupServesOnlyTheSitesThatHaveReported(String idList) throws Exception {
        String[] ids = idList.split(",", -1);
        try (var cluster = new TestCoordinators(directory, ids)) {
            TestSite absent = startCluster(cluster);
            cluster.connectSite("s2");
            cluster.connectSite("s3");
            cluster.awaitAnswer("c1", "/v1/topk", answer -> answer.sites().size() == 3);
            for (String id : ids) {
                cluster.stopServer(id);
                copyDirectory(directory.resolve(id), directory.resolve(id + ".backup"));
            }
            for (String id : ids) {
                cluster.startServer(id);
            }
            absent.addEvents("/a", 20);
            cluster.awaitAnswer("c1", "/v1/topk", answer -> getWatermark(answer) == 30);
            absent.close();
            for (String id : ids) {
                cluster.stopServer(id);
                cluster.deleteDisk(id);
                Files.move(directory.resolve(id + ".backup"), directory.resolve(id));
            }
            for (String id : ids) {
                cluster.startServer(id);
            }

            TopK current = cluster.awaitAnswer("c1", "/v1/topk/current", any -> true);

            assertThat(current.excludedSites()).contains("s1");
            await().atMost(TestCoordinators.TIMEOUT)
                    .until(() -> sendGetOnce(cluster, "/readyz").statusCode() == 200);
            await().atMost(TestCoordinators.TIMEOUT).until(() -> {
                HttpResponse<String> response = sendGetOnce(cluster, "/v1/topk");
                assertThat(response.statusCode()).isEqualTo(503);
                return response.body().contains("rebuilt or restored, and these sites have not reported yet: s1\"");
            });
            assertThat(cluster.sendPost("c1", "/v1/admin/sites/s1/retire", "").statusCode())
                    .isEqualTo(200);
            TopK.Site retired =
                    cluster.awaitAnswer("c1", "/v1/topk", any -> true).sites().get(0);
            assertThat(retired.watermark()).isEqualTo(10);
            assertThat(retired.generation()).isGreaterThan(1);
        }
    }

    @Test
    void restartedGroupAnswersWhileOneSiteOfThreeIsDown() throws Exception {
        try (var cluster = new TestCoordinators(directory, "c1")) {
            TestSite absent = startCluster(cluster);
            cluster.connectSite("s2");
            cluster.connectSite("s3");
            cluster.awaitAnswer("c1", "/v1/topk", answer -> answer.sites().size() == 3);
            absent.close();
            cluster.stopServer("c1");
            cluster.startServer("c1");

            TopK.Site site =
                    cluster.awaitAnswer("c1", "/v1/topk", any -> true).sites().get(0);

            assertThat(site.watermark()).isEqualTo(10);
            assertThat(site.generation()).isEqualTo(1);
        }
    }

    @Test
    void everyCountIsWithheldWithoutAMajorityOfTheSites() throws Exception {
        try (var cluster = new TestCoordinators(directory, "c1")) {
            startCluster(cluster).close();
            cluster.stopServer("c1");
            cluster.startServer("c1");

            assertThat(cluster.sendGet("c1", "/v1/sites").body()).contains("s1");
            for (String path : List.of("/v1/topk", "/v1/topk/current", "/v1/rankings", "/metrics/rankings")) {
                await().atMost(TestCoordinators.TIMEOUT).until(() -> {
                    HttpResponse<String> response = sendGetOnce(cluster, path);
                    assertThat(response.statusCode()).as(path).isEqualTo(503);
                    return response.body().contains(WAIT_MESSAGE)
                            && response.body().contains("s1");
                });
            }
            assertThat(cluster.sendGet("c1", "/readyz").statusCode()).isEqualTo(200);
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
                        assertThat(response.body()).doesNotContain(WAIT_MESSAGE);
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
