package io.edgetopk.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.edgetopk.client.api.Json;
import io.edgetopk.client.api.Tokens;
import io.edgetopk.transport.http.AccessScope;
import io.edgetopk.transport.http.AccessTokens;
import io.edgetopk.transport.http.Router;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TokenApiTest {
    private static final String PATH = "/v1/admin/tokens";

    private static TestCoordinators cluster;

    @BeforeAll
    static void startCluster(@TempDir Path directory) throws IOException {
        cluster = new TestCoordinators(directory, "c1", "c2", "c3");
        cluster.sendPost("c1", "/v1/admin/init", "");
        cluster.connectSite("s1").addEvents("a", 5);
        for (String name : List.of("acme", "secret")) {
            cluster.sendCommand("c1", "PUT", "/v1/admin/rankings/" + name, "{}");
            cluster.awaitAnswer(
                    "c1", "/v1/rankings/" + name, answer -> answer.ranking().size() == 1);
        }
    }

    @AfterAll
    static void stopCluster() throws IOException {
        cluster.close();
    }

    /** A new route fails this test if it admits a limited token, until it is listed here. */
    @Test
    void limitedTokenUsesOnlyTheRoutesOfItsRankingAndSeesNoOtherName() throws Exception {
        String token = createToken("{\"name\":\"walker\",\"scope\":\"read\",\"rankings\":[\"acme\"]}");
        List<String> admitted = new ArrayList<>();
        for (Router.RouteSummary route : cluster.getRouter("c1").listRoutes()) {
            for (String name :
                    route.scope() == AccessScope.PUBLIC ? List.<String>of() : List.of("acme", "secret", "absent")) {
                String path = route.path().replaceAll("\\{[a-z]+}", name);
                String query = path.matches(".*/(count|history)") ? "?key=a" : "";
                HttpResponse<InputStream> response = send("c1", route.method(), path + query, token);
                try (InputStream body = response.body()) {
                    if (response.statusCode() != 403) {
                        admitted.add(route.method() + " " + path + " " + response.statusCode());
                    }
                    if (!path.endsWith("/stream")) {
                        assertThat(new String(body.readAllBytes(), StandardCharsets.UTF_8))
                                .as(path)
                                .doesNotContain("secret", "\"default\"");
                    }
                }
            }
        }

        Stream<String> ownPaths = Stream.of(
                        "", "/reachable", "/prefix", "/stream", "/current", "/current/stream", "/history", "/count")
                .map(suffix -> "/v1/rankings/acme" + suffix);
        assertThat(admitted)
                .hasSameElementsAs(Stream.concat(ownPaths, Stream.of("/v1/rankings", "/metrics/rankings"))
                        .map(path -> "GET " + path + " 200")
                        .toList());
        assertThat(send("c1", "GET", "/v1/rankings", token).body())
                .asString(StandardCharsets.UTF_8)
                .contains("acme");
        assertThat(send("c1", "GET", "/metrics/rankings?ranking=secret", token).body())
                .asString(StandardCharsets.UTF_8)
                .contains("the rankings are [acme]");
        assertThat(send("c1", "GET", "/metrics/rankings?ranking=acme,secret", token)
                        .body())
                .asString(StandardCharsets.UTF_8)
                .contains("edgetopk_ranking_exists{ranking=\"secret\"} 0")
                .containsOnlyOnce("secret");
    }

    @Test
    void everyReplicaAcceptsANewTokenAndRefusesARevokedOneAtOnce() throws Exception {
        for (int round = 0; round < 12; round++) {
            String readerId = "c" + (2 + round % 2);
            String token = createToken("{\"name\":\"brief\"}");
            assertThat(getStatusCode(readerId, "GET", "/v1/topk", token)).isEqualTo(200);

            assertThat(cluster.sendCommand("c1", "DELETE", PATH + "/brief", "").statusCode())
                    .isEqualTo(200);
            assertThat(getStatusCode(readerId, "GET", "/v1/topk", token)).isEqualTo(401);
        }
    }

    @Test
    @Timeout(60)
    void revocationEndsOnlyTheStreamsOfItsToken() throws Exception {
        String revoked = createToken("{\"name\":\"revoked\",\"rankings\":[\"acme\"]}");
        String kept = createToken("{\"name\":\"kept\",\"rankings\":[\"acme\"]}");
        try (InputStream stream =
                send("c2", "GET", "/v1/rankings/acme/stream", revoked).body()) {
            assertThat(stream.read()).isNotNegative();

            cluster.sendCommand("c1", "DELETE", PATH + "/revoked", "");

            stream.transferTo(OutputStream.nullOutputStream());
        }
        assertThat(getStatusCode("c2", "GET", "/v1/rankings/acme", kept)).isEqualTo(200);
        assertThat(cluster.sendCommand("c3", "GET", PATH, "").body())
                .contains("\"kept\"")
                .doesNotContain("revoked", kept, AccessTokens.hashToken(kept));
    }

    @ParameterizedTest
    @CsvSource({"read,403,403", "QUERY,404,403", "admin,404,200"})
    void scopeSelectsTheRoutes(String scope, int queryStatus, int adminStatus) throws Exception {
        String token = createToken("{\"name\":\"" + scope + "\",\"scope\":\"" + scope + "\"}");

        assertThat(getStatusCode("c1", "GET", "/v1/sites", token)).isEqualTo(200);
        assertThat(getStatusCode("c1", "GET", "/v1/queries/0", token)).isEqualTo(queryStatus);
        assertThat(getStatusCode("c1", "GET", PATH, token)).isEqualTo(adminStatus);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            {}                                                  | token name=''
            {"name":"bad name"}                                 | token name='bad name'
            {"name":"bad","scope":"ingest"}                     | must be read, query or admin
            {"name":"bad","rankings":[]}                        | at least one name
            {"name":"bad","rankings":[null]}                    | at least one name
            {"name":"bad","rankings":["A B"]}                   | A B
            {"name":"bad","ranking":["acme"]}                   | ranking
            {"name":"bad","scope":"query","rankings":["acme"]}  | must have scope=read
            """)
    void invalidRequestCreatesNoToken(String body, String expectedMessage) {
        HttpResponse<String> response = cluster.sendPost("c1", PATH, body);

        assertThat(response.statusCode()).isEqualTo(400);
        assertThat(response.body()).contains(expectedMessage);
        assertThat(cluster.sendCommand("c1", "DELETE", PATH + "/bad", "").statusCode())
                .isEqualTo(404);
    }

    private static String createToken(String body) throws IOException {
        return Json.MAPPER
                .readValue(cluster.sendPost("c1", PATH, body).body(), Tokens.Created.class)
                .token();
    }

    private static int getStatusCode(String id, String method, String path, String token) throws IOException {
        HttpResponse<InputStream> response = send(id, method, path, token);
        response.body().close();
        return response.statusCode();
    }

    /** A replica can answer 503 on a busy machine, and 429 to frequent count queries. */
    private static HttpResponse<InputStream> send(String id, String method, String path, String token) {
        HttpRequest request = cluster.createRequest(id, path, token)
                .method(method, HttpRequest.BodyPublishers.noBody())
                .build();
        return await().atMost(TestCoordinators.TIMEOUT)
                .pollDelay(Duration.ZERO)
                .pollInSameThread()
                .until(
                        () -> TestCoordinators.HTTP.send(request, HttpResponse.BodyHandlers.ofInputStream()),
                        response -> response.statusCode() != 503 && response.statusCode() != 429);
    }
}
