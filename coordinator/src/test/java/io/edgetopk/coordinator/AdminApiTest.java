package io.edgetopk.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.edgetopk.coordinator.replication.Futures;
import io.edgetopk.protocol.ranking.Window;
import io.edgetopk.transport.Addresses;
import io.edgetopk.transport.EventLoops;
import io.edgetopk.transport.Metrics;
import io.edgetopk.transport.http.HttpServer;
import io.edgetopk.transport.http.HttpSettings;
import io.edgetopk.transport.http.Router;
import java.net.URI;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AdminApiTest {
    @Test
    void barrierAfterACommittedCommandIsRepeatedAfterATimeout() {
        var attempts = new ArrayDeque<CompletableFuture<Long>>(
                List.of(Futures.failAsUnavailable("timeout"), CompletableFuture.completedFuture(7L)));

        AdminApi.awaitBarrierAfterCommand(attempts::remove).join();

        assertThat(attempts).isEmpty();
    }

    @Test
    void omittedSettingsOfAnExistingRankingKeepTheirValues(@TempDir Path directory) throws Exception {
        try (var cluster = new TestCoordinators(directory, "c1")) {
            cluster.sendPost("c1", "/v1/admin/init", "");
            String path = "/v1/admin/rankings/daily";
            cluster.sendCommand("c1", "PUT", path, "{\"window\":\"day\",\"grace\":\"30m\",\"exact_counts\":true}");

            cluster.sendCommand("c1", "PUT", path, "{\"window\":\"day\",\"k\":50}");
            assertThat(cluster.sendGet("c1", "/v1/rankings").body())
                    .contains("\"k\":50,\"exact_counts\":true", "\"grace\":\"30m\"");

            cluster.sendCommand("c1", "PUT", path, "{\"window\":\"day\",\"exact_counts\":false}");
            assertThat(cluster.sendGet("c1", "/v1/rankings").body())
                    .contains("\"k\":50,\"exact_counts\":false", "\"grace\":\"30m\"");
        }
    }

    @Test
    void refusesALongerGraceWhileAPeriodIsDue(@TempDir Path directory) throws Exception {
        var states = new StateSequence();
        states.closing =
                new Window.Closing((Window.Calendar) states.definition.window(), 0, StateSequence.START_MS, true);
        states.applyEntry(0);

        HttpResponse<String> response = putRanking(directory, states, "r", "{\"window\": \"hour\", \"grace\": \"5m\"}");

        assertThat(response.body()).contains("has passed its grace");
        assertThat(response.statusCode()).isEqualTo(409);
    }

    @Test
    void refusesARegionalRankingAtFeatureLevel2(@TempDir Path directory) throws Exception {
        var states = new StateSequence();
        states.featureLevel = 2;
        states.applyEntry(0);

        HttpResponse<String> response = putRanking(directory, states, "asia", "{\"sites\": {\"region\": \"asia\"}}");

        assertThat(response.body()).contains("once every coordinator replica is upgraded");
        assertThat(response.statusCode()).isEqualTo(409);
    }

    /** Sends the request to an API that sees the current state of {@code states}. */
    private static HttpResponse<String> putRanking(Path directory, StateSequence states, String name, String body)
            throws Exception {
        try (var cluster = new TestCoordinators(directory, "c1");
                var loops = new EventLoops("test", 1)) {
            var router = new Router();
            new AdminApi(
                            cluster.getReplica("c1"),
                            () -> states.current,
                            unused -> CompletableFuture.completedFuture(true))
                    .addRoutes(router);
            var settings = HttpSettings.createPlain(Addresses.parse("127.0.0.1:0"));
            String address = Addresses.format(
                    HttpServer.start(loops, settings, router, new Metrics()).getAddress());
            HttpRequest request = HttpRequest.newBuilder(URI.create("http://" + address + "/v1/admin/rankings/" + name))
                    .PUT(HttpRequest.BodyPublishers.ofString(body))
                    .build();

            return await().atMost(TestCoordinators.TIMEOUT)
                    .until(
                            () -> TestCoordinators.HTTP.send(request, HttpResponse.BodyHandlers.ofString()),
                            latest -> latest.statusCode() != 503);
        }
    }
}
