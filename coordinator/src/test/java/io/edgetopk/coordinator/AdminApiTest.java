package io.edgetopk.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.edgetopk.coordinator.replication.Futures;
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
    void refusesARegionalRankingAtFeatureLevel2(@TempDir Path directory) throws Exception {
        var states = new StateSequence();
        states.featureLevel = 2;
        states.applyEntry(0);
        try (var cluster = new TestCoordinators(directory, "c1");
                var loops = new EventLoops("test", 1)) {
            var router = new Router();
            new AdminApi(
                            cluster.getReplica("c1"),
                            () -> states.current,
                            name -> CompletableFuture.completedFuture(true))
                    .addRoutes(router);
            var settings = HttpSettings.createPlain(Addresses.parse("127.0.0.1:0"));
            String address = Addresses.format(
                    HttpServer.start(loops, settings, router, new Metrics()).getAddress());
            HttpRequest request = HttpRequest.newBuilder(URI.create("http://" + address + "/v1/admin/rankings/asia"))
                    .PUT(HttpRequest.BodyPublishers.ofString("{\"sites\": {\"region\": \"asia\"}}"))
                    .build();

            HttpResponse<String> response = await().atMost(TestCoordinators.TIMEOUT)
                    .until(
                            () -> TestCoordinators.HTTP.send(request, HttpResponse.BodyHandlers.ofString()),
                            latest -> latest.statusCode() != 503);

            assertThat(response.body()).contains("once every coordinator replica is upgraded");
            assertThat(response.statusCode()).isEqualTo(409);
        }
    }
}
