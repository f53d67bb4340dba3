package io.edgetopk.coordinator;

import static io.edgetopk.coordinator.TestCoordinators.HTTP;
import static io.edgetopk.coordinator.TestCoordinators.READ_TOKEN;
import static io.edgetopk.coordinator.TestCoordinators.TIMEOUT;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.edgetopk.client.api.CoordinatorStatus;
import io.edgetopk.client.api.Json;
import io.edgetopk.client.api.KeyHistory;
import io.edgetopk.client.api.KeyTotal;
import io.edgetopk.client.api.TopK;
import io.edgetopk.coordinator.history.HourFiles;
import java.io.IOException;
import java.math.BigInteger;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(180)
class CoordinatorServerTest {
    private static final String TOPK = "/v1/topk";
    private static final String INIT = "/v1/admin/init";

    @TempDir
    Path directory;

    @Test
    void servesTheRankingOnEveryReplicaThroughAFailover() throws Exception {
        try (var cluster = new TestCoordinators(directory, "c1", "c2", "c3")) {
            assertError(cluster.sendGet("c1", TOPK), 503, "not_initialized");
            assertThat(cluster.sendPost("c2", INIT, "").statusCode()).isEqualTo(200);
            assertError(cluster.sendPost("c3", INIT, ""), 409, "initialized already");
            TestSite first = cluster.connectSite("s1");
            TestSite second = cluster.connectSite("s2");
            first.addEvents("/a", 5);
            first.addEvents("/b", 4);
            second.addEvents("/b", 3);
            second.addEvents("/c", 1);
            TopK answer = cluster.awaitAnswer("c1", TOPK, candidate -> sumWatermarks(candidate) == 13);
            assertThat(answer.ranking()).containsExactly(new TopK.Entry(1, "/b", 7, 7), new TopK.Entry(2, "/a", 5, 5));

            String leader = cluster.awaitLeader("c1");
            String historyPath = TOPK + "/history?at=" + answer.asOf();
            String storedAnswer = await().until(
                            () -> cluster.sendGet(leader, historyPath), stored -> stored.statusCode() == 200)
                    .body();
            String follower = leader.equals("c1") ? "c2" : "c1";
            KeyTotal total = Json.MAPPER.readValue(
                    cluster.sendGet(follower, TOPK + "/count?key=/b&group_by=region")
                            .body(),
                    KeyTotal.class);
            assertThat(total.countMax()).isEqualTo(7);
            assertThat(total.groups())
                    .containsExactly(
                            new KeyTotal.Group("of s1", 1, 4, 4, BigInteger.valueOf(9)),
                            new KeyTotal.Group("of s2", 1, 3, 3, BigInteger.valueOf(4)));
            Iterator<String> events = openStream(cluster, follower, "", answer.version());
            assertThat(parseEvent(events.next()).version()).isGreaterThan(answer.version());
            cluster.stopServer(leader);
            // The stream ends, or this call would block.
            events.forEachRemaining(event -> {});

            second.addEvents("/c", 9);
            TopK next = cluster.awaitAnswer(follower, TOPK, candidate -> sumWatermarks(candidate) == 22);
            assertThat(next.ranking()).extracting(TopK.Entry::key).containsExactly("/c", "/b");
            await().atMost(TIMEOUT)
                    .untilAsserted(() -> assertThat(cluster.getStatus(follower).replicas())
                            .extracting(CoordinatorStatus.Member::role)
                            .containsExactlyInAnyOrder(
                                    CoordinatorStatus.Role.LEADER,
                                    CoordinatorStatus.Role.FOLLOWER,
                                    CoordinatorStatus.Role.UNREACHABLE));
            String withoutMajority =
                    "{\"replicas\": {\"%s\": \"127.0.0.1:1\", \"%s\": \"127.0.0.1:2\"}}".formatted(leader, follower);
            assertError(cluster.sendPost(follower, "/v1/admin/replicas", withoutMajority), 409, "no majority");

            cluster.deleteDisk(leader);
            cluster.startServer(leader);
            assertThat(cluster.awaitAnswer(leader, TOPK, candidate -> true).version())
                    .isGreaterThanOrEqualTo(next.version());
            assertThat(cluster.sendGet(leader, historyPath).body()).isEqualTo(storedAnswer);

            // A replica whose log no longer yields a sample gets it from a peer.
            cluster.stopServer(leader);
            TopK old = Json.MAPPER.readValue(storedAnswer, TopK.class);
            Instant oldTime = old.asOf().minus(Duration.ofHours(2));
            var files = new HourFiles(directory.resolve(follower).resolve("history"), () -> {});
            files.addAnswers("default.0", new TreeMap<>(Map.of(oldTime.toEpochMilli(), old)));
            cluster.startServer(leader);
            assertThat(cluster.sendGet(leader, TOPK + "/history?at=" + oldTime).body())
                    .isEqualTo(storedAnswer);
        }
    }

    @Test
    void operatorCreatesChangesAndDeletesRankings() throws Exception {
        try (var cluster = new TestCoordinators(directory, "c1")) {
            String path = "/v1/admin/rankings/second";
            assertError(cluster.sendCommand("c1", "PUT", path, "{}"), 409, "refused");
            cluster.sendPost("c1", INIT, "");
            cluster.connectSite("s1").addEvents("a", 5);
            cluster.awaitAnswer("c1", TOPK, answer -> sumWatermarks(answer) == 5);

            for (String body : List.of("{\"k\": 7}", "{\"k\": 7}", "{\"k\": 3, \"exact_counts\": true}")) {
                assertThat(cluster.sendCommand("c1", "PUT", path, body).statusCode())
                        .isEqualTo(200);
                assertThat(cluster.sendGet("c1", "/v1/rankings/second").body())
                        .as("adopted before the 200")
                        .contains("\"watermark\":5");
            }
            assertThat(cluster.sendGet("c1", "/v1/rankings").body()).contains("\"k\":3");
            assertError(cluster.sendCommand("c1", "PUT", path, "{\"window\": \"5m\"}"), 409, "refused");
            Map.of(
                            "{\"windows\": \"5m\"}",
                            "windows",
                            "{\"window\": \"5\"}",
                            "window",
                            "{\"where\": [\"status\"]}",
                            "where",
                            "{\"k\": 0}",
                            "k=0",
                            "[]",
                            "JSON")
                    .forEach((body, field) -> assertThat(
                                    cluster.sendCommand("c1", "PUT", path, body).body())
                            .contains("bad_request", field));
            assertError(cluster.sendCommand("c1", "PUT", "/v1/admin/rankings/Second", "{}"), 400, "bad_request");
            assertError(
                    cluster.sendCommand("c1", "PUT", "/v1/admin/rankings/video", "{\"where\": \"path~=.mp4\"}"),
                    400,
                    "field named");

            assertThat(cluster.sendCommand("c1", "DELETE", path, "").statusCode())
                    .isEqualTo(200);
            assertError(cluster.sendGet("c1", "/v1/rankings/second"), 404, "unknown_ranking");
            assertError(cluster.sendCommand("c1", "DELETE", path, ""), 404, "unknown_ranking");
        }
    }

    @Test
    void servesListsLimitsChangesAndKeyMetrics() throws Exception {
        try (var cluster = new TestCoordinators(directory, "c1")) {
            cluster.sendPost("c1", INIT, "");
            TestSite site = cluster.connectSite("s1");
            site.addEvents("/\"a\\", 5);
            site.addEvents("/b", 4);
            cluster.awaitAnswer("c1", "/v1/rankings/default", answer -> sumWatermarks(answer) == 9);
            assertThat(cluster.awaitAnswer("c1", TOPK + "/prefix", answer -> sumWatermarks(answer) == 9)
                            .k())
                    .isEqualTo(2);
            assertThat(cluster.awaitAnswer("c1", TOPK + "?limit=1", answer -> true)
                            .ranking())
                    .containsExactly(new TopK.Entry(1, "/\"a\\", 5, 5));
            assertThat(cluster.sendGet("c1", "/v1/rankings").body())
                    .contains("\"name\":\"default\"", "\"window\":\"all\"", "\"k\":2", "\"counted\":9");
            assertThat(cluster.sendGet("c1", "/metrics/rankings?limit=1").body())
                    .contains("edgetopk_key_count_min{key=\"/\\\"a\\\\\",ranking=\"default\"} 5.0")
                    .doesNotContain("/b");

            Iterator<String> changes = openStream(cluster, "c1", "?changes=true", 0);
            assertThat(changes.next()).contains("\"initial\":true", "\"/b\"", "\"exited\":[]");
            site.addEvents("/b", 2); // A swap of ranks is no change.
            cluster.awaitAnswer("c1", TOPK, answer -> sumWatermarks(answer) == 11);
            site.addEvents("/b", 1);
            site.addEvents("/c", 6);
            assertThat(changes.next())
                    .endsWith(
                            "\"initial\":false,\"entered\":[{\"rank\":2,\"key\":\"/c\",\"count_min\":6,\"count_max\":6}],\"exited\":[\"/\\\"a\\\\\"],\"status\":\"live\",\"scope\":\"all\"}");

            assertThat(Json.MAPPER
                            .readValue(
                                    cluster.sendGet("c1", TOPK + "/history?key=/c")
                                            .body(),
                                    KeyHistory.class)
                            .points())
                    .as("a key that has just entered")
                    .last()
                    .extracting(KeyHistory.Point::rank)
                    .isEqualTo(2);
            assertThat(cluster.sendGet("c1", "/v1/sites").body())
                    .isEqualToIgnoringNewLines(
                            "{\"sites\":[{\"id\":\"s1\",\"labels\":{\"region\":\"of s1\"},\"state\":\"active\",\"reachable\":true}]}");

            assertError(cluster.sendGet("c1", "/v1/rankings/other"), 404, "unknown_ranking");
            assertError(cluster.sendGet("c1", TOPK + "/history?at=2020-01-01T00:00:00+01:00"), 404, "no_history");
            for (String query : List.of(
                    "?limit=0",
                    "?limit=x",
                    "?window=5m",
                    "/stream?changes=1",
                    "/history",
                    "/count",
                    "/history?at=yesterday",
                    "/history?key=",
                    "/history?period=last",
                    "/history?period=today",
                    "/history?key=a&at=2020-01-01T00:00:00Z",
                    "/history?key=a&from=2020-01-02T00:00:00Z&to=2020-01-01T00:00:00Z")) {
                assertError(cluster.sendGet("c1", TOPK + query), 400, "invalid_parameter");
            }
        }
    }

    @Test
    void followerRelaysForASiteThatCannotReachTheLeader() throws Exception {
        try (var cluster = new TestCoordinators(directory, "c1", "c2", "c3")) {
            cluster.sendPost("c1", INIT, "");
            TestSite site = cluster.createSite("s1");
            site.addEvents("/a", 3);
            await().atMost(TIMEOUT).ignoreExceptions().until(() -> {
                String follower = cluster.awaitLeader("c1").equals("c1") ? "c2" : "c1";
                site.getClient()
                        .connectThroughRelay(cluster.getSiteAddress(follower), site)
                        .get();
                return sumWatermarks(Json.MAPPER.readValue(
                                cluster.sendGet("c1", TOPK).body(), TopK.class))
                        == 3;
            });
        }
    }

    @Test
    void siteMetricsCoverEveryRankingAndSitesInNone() throws Exception {
        try (var cluster = new TestCoordinators(directory, "c1")) {
            cluster.sendPost("c1", INIT, "");
            TestSite site = cluster.connectSite("s1");
            site.addEvents("/a", 2);
            cluster.awaitAnswer("c1", TOPK, answer -> sumWatermarks(answer) == 2);

            // The cuts of a TestSite have no window, so it is stale in this ranking only.
            cluster.sendCommand("c1", "PUT", "/v1/admin/rankings/hot", "{\"window\": \"5m\"}");
            await().atMost(TIMEOUT)
                    .untilAsserted(
                            () -> assertThat(cluster.sendGet("c1", "/metrics").body())
                                    .contains(
                                            "edgetopk_site_late{site=\"s1\"} 1.0",
                                            "edgetopk_answer_site_stale{site=\"s1\"} 0.0"));

            cluster.sendCommand("c1", "DELETE", "/v1/admin/rankings/hot", "");
            cluster.sendCommand("c1", "DELETE", "/v1/admin/rankings/default", "");
            site.close();
            await().atMost(TIMEOUT)
                    .untilAsserted(
                            () -> assertThat(cluster.sendGet("c1", "/metrics").body())
                                    .contains("edgetopk_site_unreachable{site=\"s1\"} 1.0"));
        }
    }

    @Test
    void creationOfAWindowWaitsUntilAnUnreachableSiteCanDetectItsGap() throws Exception {
        try (var cluster = new TestCoordinators(directory, "c1")) {
            cluster.sendPost("c1", INIT, "");
            TestSite site = cluster.connectSite("s1");
            site.addEvents("/a", 2);
            cluster.awaitAnswer("c1", TOPK, answer -> sumWatermarks(answer) == 2);
            site.close();
            cluster.awaitAnswer("c1", TOPK, answer -> !answer.sites().get(0).reachable());
            long startNanos = System.nanoTime();

            var response = cluster.sendCommand("c1", "PUT", "/v1/admin/rankings/recent", "{\"window\": \"5m\"}");

            assertThat(response.statusCode()).isEqualTo(200);
            assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isGreaterThanOrEqualTo(Duration.ofSeconds(5));
        }
    }

    @Test
    void operatorRetiresAndResetsALostSite() throws Exception {
        try (var cluster = new TestCoordinators(directory, "c1")) {
            cluster.sendPost("c1", INIT, "");
            cluster.connectSite("s1").addEvents("/a", 2);
            TestSite lost = cluster.connectSite("s2");
            lost.addEvents("/b", 5);
            cluster.awaitAnswer("c1", TOPK, answer -> sumWatermarks(answer) == 7);
            assertError(cluster.sendPost("c1", "/v1/admin/sites/s2/retire", ""), 409, "is reporting");
            assertError(cluster.sendPost("c1", "/v1/admin/sites/s3/reset", ""), 409, "not registered");

            lost.close();
            TopK reachable = cluster.awaitAnswer(
                    "c1", TOPK + "/reachable", answer -> !answer.excludedSites().isEmpty());
            assertThat(reachable.ranking()).extracting(TopK.Entry::key).containsExactly("/a");
            cluster.awaitAnswer("c1", TOPK, answer -> answer.sites().get(1).stale());
            assertThat(cluster.sendGet("c1", TOPK + "/count?key=/b").body())
                    .contains(
                            "{\"id\":\"s2\",\"count_min\":5,\"count_max\":5,\"watermark\":5,\"labels\":{\"region\":\"of s2\"},\"total\":5,\"stale\":true}");
            assertThat(cluster.sendGet("c1", "/metrics").body())
                    .contains(
                            "edgetopk_sites_unreachable 1.0",
                            "edgetopk_site_unreachable{site=\"s1\"} 0.0",
                            "edgetopk_site_unreachable{site=\"s2\"} 1.0",
                            "edgetopk_site_late{site=\"s2\"} 0.0",
                            "edgetopk_answer_site_stale{site=\"s2\"} 1.0",
                            "edgetopk_answer_events 7.0");

            assertThat(cluster.sendPost("c1", "/v1/admin/sites/s2/retire", "").statusCode())
                    .isEqualTo(200);
            TopK retired = cluster.awaitAnswer("c1", TOPK, answer -> answer.status() == TopK.Status.LIVE);
            assertThat(retired.ranking()).extracting(TopK.Entry::key).containsExactly("/b", "/a");

            assertThat(cluster.sendPost("c1", "/v1/admin/sites/s2/reset?discard=true", "")
                            .statusCode())
                    .isEqualTo(200);
            TopK reset = cluster.awaitAnswer(
                    "c1", TOPK, answer -> answer.sites().get(1).generation() == 2);
            assertThat(reset.ranking()).extracting(TopK.Entry::key).containsExactly("/a");
        }
    }

    @Test
    void rebuiltClusterAnswersOnlyOnceTheWholeRosterHasReported() throws Exception {
        try (var cluster = new TestCoordinators(directory, "c1")) {
            cluster.sendPost("c1", INIT, "");
            cluster.connectSite("s1").addEvents("/a", 2);
            TopK before = cluster.awaitAnswer("c1", TOPK, answer -> sumWatermarks(answer) == 2);
            String clusterId = cluster.getStatus("c1").clusterId();
            cluster.stopServer("c1");
            cluster.deleteDisk("c1");
            cluster.startServer("c1");
            assertError(cluster.sendGet("c1", TOPK), 503, "not_initialized");

            cluster.sendPost("c1", INIT, "{\"cluster_id\": \"" + clusterId + "\", \"sites\": [\"s1\", \"s2\"]}");
            await().atMost(TIMEOUT)
                    .untilAsserted(() -> assertError(cluster.sendGet("c1", TOPK), 503, "reported yet: s2"));
            assertError(cluster.sendGet("c1", "/v1/rankings/other"), 503, "reported yet: s2");
            cluster.sendPost("c1", "/v1/admin/sites/s2/retire", "");
            TopK after = cluster.awaitAnswer("c1", TOPK, answer -> true);
            assertError(cluster.sendGet("c1", "/v1/rankings/other"), 404, "unknown_ranking");
            assertThat(after.ranking()).isEqualTo(before.ranking());
            assertThat(after.version()).isGreaterThan(before.version());
        }
    }

    @Test
    void refusesBadRequestsAndCompressesOnRequest() throws Exception {
        try (var cluster = new TestCoordinators(directory, "c1")) {
            for (String path : List.of(TOPK, TOPK + "/reachable", TOPK + "/stream", "/v1/status", "/metrics")) {
                assertError(sendRequest(cluster.createRequest("c1", path, "unknown")), 401, "unauthorized");
            }
            for (String resource : List.of("init", "sites/s1/retire", "sites/s1/reset", "replicas", "force-recovery")) {
                var request = cluster.createRequest("c1", "/v1/admin/" + resource, READ_TOKEN)
                        .POST(BodyPublishers.noBody());
                assertError(sendRequest(request), 403, "forbidden");
            }
            assertError(cluster.sendPost("c1", INIT, "{\"clusterid\": \"1\"}"), 400, "clusterid");
            assertError(cluster.sendPost("c1", INIT, "{\"cluster_id\": \"1\"}"), 400, "needs both");
            assertError(
                    cluster.sendPost("c1", "/v1/admin/replicas", "{\"replicas\": {\"c2\": \"a_b.invalid:1\"}}"),
                    400,
                    "host name");
            assertError(
                    cluster.sendPost("c1", INIT, "{\"cluster_id\": \"x\", \"sites\": [\"s1\"]}"), 400, "hexadecimal");
            assertError(cluster.sendPost("c1", INIT, "{\"cluster_id\": \"1\", \"sites\": [null]}"), 400, "site id");
            assertError(cluster.sendPost("c1", INIT, "null"), 400, "JSON object");
            assertError(
                    cluster.sendPost("c1", "/v1/admin/replicas", "{\"replicas\": {\"c1\": \"x\"}}"), 400, "HOST:PORT");
            assertError(cluster.sendGet("c1", "/dashboard/..%2Flogback-test.xml"), 404, "not_found");
            assertError(
                    sendRequest(cluster.createRequest("c1", TOPK + "/stream", READ_TOKEN)
                            .header("Last-Event-ID", "x")),
                    400,
                    "Last-Event-ID");
            assertError(cluster.sendGet("c1", "/readyz"), 503, "not_ready");

            cluster.sendPost("c1", INIT, "");
            assertError(cluster.sendPost("c1", "/v1/admin/force-recovery", ""), 409, "recovered already");
            cluster.awaitAnswer("c1", TOPK, answer -> true);
            assertThat(cluster.sendGet("c1", "/readyz").statusCode()).isEqualTo(200);
            assertError(
                    sendRequest(cluster.createRequest("c1", TOPK + "/stream", READ_TOKEN)
                            .header("Last-Event-ID", Long.toString(Long.MAX_VALUE))),
                    409,
                    "version_ahead");
            var compressed = cluster.createRequest("c1", TOPK, READ_TOKEN).header("Accept-Encoding", "br, gzip;q=0.5");
            try (var body = new GZIPInputStream(
                    HTTP.send(compressed.build(), BodyHandlers.ofInputStream()).body())) {
                assertThat(Json.MAPPER.readValue(body, TopK.class).k()).isEqualTo(2);
            }
            assertThat(sendRequest(compressed.setHeader("Accept-Encoding", "gzip;q=0"))
                            .body())
                    .contains("\"k\":2");
            var stream =
                    cluster.createRequest("c1", TOPK + "/stream", READ_TOKEN).header("Accept-Encoding", "gzip");
            try (var body = new GZIPInputStream(
                    HTTP.send(stream.build(), BodyHandlers.ofInputStream()).body())) {
                assertThat(body.readNBytes(100)).asString(UTF_8).contains("data: {\"version\":");
            }
        }
    }

    /** Returns the data lines of a stream that has delivered at least one. */
    private static Iterator<String> openStream(TestCoordinators cluster, String id, String query, long lastEventId) {
        HttpRequest request = cluster.createRequest(id, TOPK + "/stream" + query, READ_TOKEN)
                .header("Last-Event-ID", Long.toString(lastEventId))
                .build();
        return await().atMost(TIMEOUT)
                .until(
                        () -> {
                            Stream<String> lines =
                                    HTTP.send(request, BodyHandlers.ofLines()).body();
                            return lines.filter(line -> line.startsWith("data: "))
                                    .iterator();
                        },
                        Iterator::hasNext);
    }

    private static TopK parseEvent(String line) throws IOException {
        return Json.MAPPER.readValue(line.substring("data: ".length()), TopK.class);
    }

    private static HttpResponse<String> sendRequest(HttpRequest.Builder request) throws Exception {
        return HTTP.send(request.build(), BodyHandlers.ofString());
    }

    private static long sumWatermarks(TopK answer) {
        return answer.sites().stream().mapToLong(TopK.Site::watermark).sum();
    }

    private static void assertError(HttpResponse<String> response, int expectedStatus, String expectedText) {
        assertThat(response.body()).contains(expectedText);
        assertThat(response.statusCode()).isEqualTo(expectedStatus);
    }
}
